#include "textflag.h"

// func loadRange(address unsafe.Pointer, byteCount int)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func LoadLines(base unsafe.Pointer, offsets []int, stride int)
TEXT ·LoadLines(SB), NOSPLIT, $0-40
	MOVD base+0(FP), R0
	MOVD offsets_base+8(FP), R1
	MOVD offsets_len+16(FP), R2
	MOVD stride+32(FP), R4

next:
	CBZ    R2, done
	MOVD.P 8(R1), R3
	ADD    R0, R3
	PRFM   (R3), PLDL1KEEP
	ADD    R4, R3
	PRFM   (R3), PLDL1KEEP
	ADD    R4, R3
	PRFM   (R3), PLDL1KEEP
	ADD    R4, R3
	PRFM   (R3), PLDL1KEEP
	SUB    $1, R2
	B      next

done:
	RET
