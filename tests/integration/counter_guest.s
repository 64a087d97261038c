# A boot sector that increments a counter in sector 128 of its disk, about 18 times a second.
# Each iteration prints one character on the serial port:
#   .  success    R  the read failed    W  the write failed    X  the disk has another value
        .code16
        .set kBase, 0x7c00
        .set kBuffer, 0x8000
start:  xor %ax, %ax
        mov %ax, %ds
        sti
        mov $0x42, %ah
        call transfer_sector
        mov kBuffer, %edi               # The value that the disk must have

next:   hlt
        mov $0x42, %ah
        call transfer_sector
        mov $'R', %al
        jc print
        cmp kBuffer, %edi
        mov $'X', %al
        jne print
        incl kBuffer
        mov $0x4300, %ax
        call transfer_sector
        mov $'W', %al
        jc print
        inc %edi
        mov $'.', %al
print:  mov $0x3f8, %dx
        out %al, %dx
        jmp next

# Reads (AH = 0x42) or writes (AH = 0x43) through the BIOS, and sets the carry flag on failure.
transfer_sector:
        mov $kBase + packet - start, %si
        movw $1, 2(%si)                 # A failure clears the sector count.
        mov $0x80, %dl
        int $0x13
        ret

packet: .word 16, 1, kBuffer, 0
        .quad 128
        .org 510
        .word 0xaa55
