/* The entry point. The machine has loaded the data, zeroed the rest and set the stack pointer. */
    /* Without a name here, the symbol table would get that of a temporary file. */
    .file "start.S"
    .section .text.start, "ax"
    .globl _start
    .type _start, @function
_start:
    .cfi_startproc
    .cfi_undefined ra
    /* With relaxation on, the linker would compute gp from gp. */
    .option push
    .option norelax
    la gp, __global_pointer$
    .option pop
    /* There is one thread, so it uses the thread-local data (errno) where it was loaded. */
    la tp, __tls_base
    call __libc_init_array
    li a0, 0
    li a1, 0
    call main
    call exit
    .cfi_endproc
    .size _start, . - _start
