#include "textflag.h"

// func prefetchLines(base unsafe.Pointer, offsets []int, stride int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-40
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
