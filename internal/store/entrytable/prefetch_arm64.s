#include "textflag.h"

// func prefetchLines(base unsafe.Pointer, offsets []int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-32
	MOVD base+0(FP), R0
	MOVD offsets_base+8(FP), R1
	MOVD offsets_len+16(FP), R2

next:
	CBZ    R2, done
	MOVD.P 8(R1), R3
	ADD    R0, R3
	PRFM   (R3), PLDL1KEEP
	SUB    $1, R2
	B      next

done:
	RET

// func prefetchRecord(address unsafe.Pointer, stride int)
TEXT ·prefetchRecord(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD stride+8(FP), R1
	PRFM (R0), PLDL1KEEP
	ADD  R1, R0
	PRFM (R0), PLDL1KEEP
	ADD  R1, R0
	PRFM (R0), PLDL1KEEP
	ADD  R1, R0
	PRFM (R0), PLDL1KEEP
	RET
