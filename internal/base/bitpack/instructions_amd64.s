#include "go_asm.h"
#include "textflag.h"

// func packWindows(packed *byte, record *Record, windows []window)
TEXT ·packWindows(SB), NOSPLIT, $0-40
	MOVQ  packed+0(FP), DI
	MOVQ  record+8(FP), SI
	MOVQ  windows_base+16(FP), BX
	MOVQ  windows_len+24(FP), CX
	XORL  DX, DX // The bits of the last, incomplete byte.
	TESTQ CX, CX
	JZ    done

next_window:
	MOVBLZX window_recordOffset(BX), AX
	MOVBLZX window_packedOffset(BX), R8
	MOVBLZX window_packedShift(BX), R9
	MOVBLZX window_carryShift(BX), R10
	MOVQ    (SI)(AX*1), AX
	PEXTQ   window_variableBits(BX), AX, AX
	SHLXQ   R9, AX, AX
	ORQ     DX, AX
	MOVQ    AX, (DI)(R8*1)
	SHRXQ   R10, AX, DX
	ADDQ    $window__size, BX
	DECQ    CX
	JNZ     next_window

done:
	RET

// func unpackWindows(record *Record, packed *byte, windows []window)
TEXT ·unpackWindows(SB), NOSPLIT, $0-40
	MOVQ  record+0(FP), DI
	MOVQ  packed+8(FP), SI
	MOVQ  windows_base+16(FP), BX
	MOVQ  windows_len+24(FP), CX
	TESTQ CX, CX
	JZ    done

next_window:
	MOVBLZX window_packedOffset(BX), AX
	MOVBLZX window_packedShift(BX), R9
	MOVBLZX window_recordOffset(BX), R8
	SHRXQ   R9, (SI)(AX*1), AX
	PDEPQ   window_variableBits(BX), AX, AX
	ORQ     window_pattern(BX), AX
	MOVQ    AX, (DI)(R8*1)
	ADDQ    $window__size, BX
	DECQ    CX
	JNZ     next_window

done:
	RET

// func matchVectors(record *Record, vectors []maskedVector, vectorCount int) int
TEXT ·matchVectors(SB), NOSPLIT, $0-48
	MOVQ vectors_base+8(FP), BX
	MOVQ vectors_len+16(FP), R8
	MOVQ $-1, AX

next_template:
	TESTQ R8, R8
	JZ    no_match
	INCQ  AX
	MOVQ  record+0(FP), SI
	MOVQ  vectorCount+32(FP), CX
	SUBQ  CX, R8
	VPXOR Y0, Y0, Y0 // The bits that differ.

next_vector:
	VMOVDQU (SI), Y1
	VPAND   maskedVector_mask(BX), Y1, Y1
	VPXOR   maskedVector_pattern(BX), Y1, Y1
	VPOR    Y1, Y0, Y0
	ADDQ    $const_vectorSize, SI
	ADDQ    $maskedVector__size, BX
	DECQ    CX
	JNZ     next_vector
	VPTEST  Y0, Y0
	JNZ     next_template
	JMP     done

no_match:
	MOVQ $-1, AX

done:
	VZEROUPPER
	MOVQ AX, ret+40(FP)
	RET
