#include "textflag.h"

// func prefetchLines(base unsafe.Pointer, offsets []int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-32
	MOVQ base+0(FP), AX
	MOVQ offsets_base+8(FP), SI
	MOVQ offsets_len+16(FP), CX
	JMP  test

next:
	MOVQ       (SI), DX
	PREFETCHT0 (AX)(DX*1)
	PREFETCHT0 40(AX)(DX*1)
	ADDQ       $8, SI

test:
	DECQ CX
	JGE  next
	RET

// func prefetchRecord(address unsafe.Pointer, stride int)
TEXT ·prefetchRecord(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	MOVQ       stride+8(FP), DX
	PREFETCHT0 (AX)
	ADDQ       DX, AX
	PREFETCHT0 (AX)
	PREFETCHT0 (AX)(DX*1)
	PREFETCHT0 (AX)(DX*2)
	RET
