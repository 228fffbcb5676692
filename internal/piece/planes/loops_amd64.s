// The loops of decode.go, for processors with AVX2 and BMI.

#include "go_asm.h"
#include "textflag.h"

// LOAD puts a lane's next bits at the top of a word, and a marker at its bottom.
#define LOAD(lane, word) \
	MOVQ   (8*(lane))(DX), AX \
	MOVQ   AX, BX             \
	SHRQ   $3, BX             \
	ANDL   $7, AX             \
	MOVQ   (SI)(BX*1), word   \
	BSWAPQ word               \
	SHLXQ  AX, word, word     \
	ORQ    $1, word

#define NEXT(word, at) \
	SHRXQ   R13, word, AX   \
	MOVWLZX (R12)(AX*2), AX \
	SHLXQ   AX, word, word  \
	MOVB    AH, (at)(DI)

#define ADVANCE(lane, word) \
	TZCNTQ word, word \
	ADDQ   word, (8*(lane))(DX)

#define NEXT_OF_FOUR(at) \
	NEXT(R8, at)               \
	NEXT(R9, at+const_turn)    \
	NEXT(R10, at+2*const_turn) \
	NEXT(R11, at+3*const_turn)

#define FOUR_TURNS(lane) \
	LOAD(lane, R8)                  \
	LOAD(lane+1, R9)                \
	LOAD(lane+2, R10)               \
	LOAD(lane+3, R11)               \
	NEXT_OF_FOUR(lane*const_turn)   \
	NEXT_OF_FOUR(lane*const_turn+1) \
	NEXT_OF_FOUR(lane*const_turn+2) \
	NEXT_OF_FOUR(lane*const_turn+3) \
	NEXT_OF_FOUR(lane*const_turn+4) \
	ADVANCE(lane, R8)               \
	ADVANCE(lane+1, R9)             \
	ADVANCE(lane+2, R10)            \
	ADVANCE(lane+3, R11)

TEXT ·decodeLanesBMI(SB), NOSPLIT, $0-56
	MOVQ out+0(FP), DI
	MOVQ length+8(FP), CX
	MOVQ in_base+16(FP), SI
	MOVQ entries+40(FP), R12
	MOVQ starts+48(FP), DX
	MOVL $(64-const_maxCodeBits), R13

round:
	FOUR_TURNS(0)
	FOUR_TURNS(4)
	ADDQ $const_round, DI
	SUBQ $const_round, CX
	JG   round
	RET

#define PLANE(number) (number*(const_MaxPlain+2*const_Slack))

// COPY64 copies in two halves, so its source may be as little as 32 bytes behind.
#define COPY64(from, to, at) \
	VMOVDQU (at)(from), Y0    \
	VMOVDQU Y0, (at)(to)      \
	VMOVDQU (at+32)(from), Y0 \
	VMOVDQU Y0, (at+32)(to)

TEXT ·runStepsAVX(SB), NOSPLIT, $0-72
	MOVQ plain_base+0(FP), R8
	MOVQ plain_len+8(FP), R9
	ADDQ R8, R9               // plain's end
	MOVQ R8, DI               // the next plain byte
	MOVQ planes+24(FP), SI    // the next literal
	MOVQ SI, R11              // the next step
	MOVQ SI, R12              // the next distance
	MOVQ count+32(FP), R10
	ADDQ SI, R10              // the end of the steps
	MOVQ $-1, R13             // minus the distance

step:
	CMPQ    R11, R10
	JAE     done
	MOVBLZX PLANE(const_literalCounts)(R11), AX
	MOVBLZX PLANE(const_matchLengths)(R11), BX
	MOVBLZX PLANE(const_distanceHighs)(R12), DX
	MOVBLZX PLANE(const_distanceLows)(R12), CX
	SHLL    $8, DX
	ORL     CX, DX
	NOTQ    DX
	BTRL    $7, BX                              // newDistance
	CMOVQCS DX, R13
	ADCQ    $0, R12
	LEAQ    (DI)(AX*1), DX                      // where the match goes
	LEAQ    (DX)(R13*1), CX                     // where it comes from
	LEAQ    (DX)(BX*1), R14                     // where it ends
	CMPQ    R14, R9
	JA      done
	CMPQ    CX, R8
	JB      done
	INCQ    R11
	COPY64(SI, DI, 0)
	CMPL    AX, $64
	JA      manyLiterals

match:
	ADDQ AX, SI
	MOVQ R14, DI
	CMPQ R13, $-32
	JG   near
	COPY64(CX, DX, 0)
	CMPL BX, $64
	JBE  step
	COPY64(CX, DX, 64)
	JMP  step

manyLiterals:
	COPY64(SI, DI, 64)
	CMPL AX, $128
	JBE  match
	COPY64(SI, DI, 128)
	CMPL AX, $192
	JBE  match
	COPY64(SI, DI, 192)
	JMP  match

near:
	CMPQ R13, $-16
	JG   overlapping

sixteen:
	VMOVDQU (CX), X0
	VMOVDQU X0, (DX)
	ADDQ    $16, CX
	ADDQ    $16, DX
	CMPQ    DX, DI
	JB      sixteen
	JMP     step

overlapping:
	LEAQ           ·patterns(SB), R14
	IMUL3Q         $-pattern__size, R13, AX
	VBROADCASTI128 (CX), Y0
	VPSHUFB        pattern_shuffle(R14)(AX*1), Y0, Y0
	MOVBLZX        pattern_stride(R14)(AX*1), AX

repeat:
	VMOVDQU Y0, (DX)
	ADDQ    AX, DX
	CMPQ    DX, DI
	JB      repeat
	JMP     step

done:
	VZEROUPPER
	MOVQ planes+24(FP), AX
	SUBQ AX, R11
	SUBQ AX, SI
	SUBQ AX, R12
	SUBQ R8, DI
	MOVQ R11, steps+40(FP)
	MOVQ SI, used+48(FP)
	MOVQ R12, distances+56(FP)
	MOVQ DI, size+64(FP)
	RET
