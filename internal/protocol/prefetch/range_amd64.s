#include "textflag.h"

// func loadRange(address unsafe.Pointer, byteCount int)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JB         next
	RET

// func LoadLines(base unsafe.Pointer, offsets []int, stride int)
TEXT ·LoadLines(SB), NOSPLIT, $0-40
	MOVQ base+0(FP), AX
	MOVQ offsets_base+8(FP), SI
	MOVQ offsets_len+16(FP), CX
	MOVQ stride+32(FP), BX
	JMP  test

next:
	MOVQ       (SI), DX
	ADDQ       AX, DX
	PREFETCHT0 (DX)
	ADDQ       BX, DX
	PREFETCHT0 (DX)
	PREFETCHT0 (DX)(BX*1)
	PREFETCHT0 (DX)(BX*2)
	ADDQ       $8, SI

test:
	DECQ CX
	JGE  next
	RET
