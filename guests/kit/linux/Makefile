# The libraries that `cc` and `c++` link. `library` runs this in an empty folder, where `kit` is the
# kit and `lib` is Zig's folder of sources, and keeps `out`.
.PHONY: musl kernel c++ c++-headers
.SUFFIXES:

CLANG := kit/linux/clang -ffile-prefix-map=lib=kit/lib
STRICT := -Wall -Wextra -Wshadow -Wstrict-prototypes -Wimplicit-fallthrough -Werror
ARCHIVE := kit/zig ar qcsD
objects = $(patsubst %,objects/%.o,$1)

objects/%.o: %
	mkdir -p $(@D)
	$(COMPILE) -c $< -o $@

# musl

MUSL := lib/libc/musl
EDITED := internal/floatscan internal/intscan stdio/vfprintf
# A program may loop on these, and they can return with no atomic operation. Each gets a tick.
TICKED := thread/pthread_join thread/pthread_mutex_trylock thread/pthread_rwlock_tryrdlock \
	thread/sem_getvalue thread/sem_trywait
# The kit has its own versions of these.
REPLACED := thread/clone thread/syscall_cp thread/__unmapself misc/syslog \
	malloc/calloc malloc/free network/res_msend select/select stdio/__stdout_write time/clock_gettime \
	$(EDITED) $(TICKED)
FOR_RISCV := $(wildcard $(MUSL)/src/*/riscv32/*.[csS])
PORTABLE := $(filter-out $(addsuffix .c,$(basename $(subst /riscv32/,/,$(FOR_RISCV)))), \
	$(wildcard $(MUSL)/src/*/*.c $(MUSL)/src/malloc/mallocng/*.c))
KEPT := $(filter-out $(foreach name,$(REPLACED),$(MUSL)/src/$(name).c \
	$(MUSL)/src/$(dir $(name))riscv32/$(notdir $(name)).s),$(PORTABLE) $(FOR_RISCV))
WRAPPERS := $(call objects,kit/numbers/arithmetic.S)
EDITED_OBJECTS := $(call objects,$(EDITED:%=edited/%.c))
TICKED_OBJECTS := $(call objects,$(TICKED:%=ticked/%.c))
OWN_OBJECTS := $(call objects,$(sort $(wildcard kit/linux/musl/*.c)))
MUSL_OBJECTS := $(WRAPPERS) $(EDITED_OBJECTS) $(TICKED_OBJECTS) $(OWN_OBJECTS) \
	$(call objects,$(sort $(KEPT)))
MATH_OBJECTS := $(WRAPPERS) $(filter objects/$(MUSL)/src/math/%,$(MUSL_OBJECTS))
# musl has all of these in one library.
EMPTY := $(patsubst %,out/lib%.a,atomic crypt dl m pthread resolv rt stdc++ util)

$(MUSL_OBJECTS): COMPILE = $(CLANG) -std=c99 -ffreestanding -fno-strict-aliasing -g1 -gdwarf-4 \
	$(if $(filter $@,$(OWN_OBJECTS)),$(STRICT),-w) -D_XOPEN_SOURCE=700 -Ikit/linux/musl \
	$(addprefix -isystem$(MUSL)/,arch/riscv32 arch/generic src/include src/internal)

$(EDITED_OBJECTS): COMPILE += -include kit/numbers/musl.h -ffile-prefix-map=edited=kit/$(MUSL)/src
$(TICKED_OBJECTS): COMPILE += -include entries.h -ffile-prefix-map=ticked=kit/$(MUSL)/src

objects/$(MUSL)/src/malloc/lite_malloc.c.o: COMPILE += -Dmalloc=__large_malloc
objects/$(MUSL)/src/malloc/mallocng/aligned_alloc.c.o: COMPILE += -D__libc_malloc_impl=__allocate_large
objects/$(MUSL)/src/malloc/mallocng/malloc_usable_size.c.o: COMPILE += -Dmalloc_usable_size=__large_usable_size

edited/%.c: $(MUSL)/src/%.c
	mkdir -p $(@D)
	sed -f kit/numbers/musl.sed $< >$@

ticked/%.c: $(MUSL)/src/%.c
	mkdir -p $(@D)
	sed 's/^{$$/{ __kit_tick();/' $< >$@

$(EMPTY):
	$(ARCHIVE) $@

# The wrappers of <math.h> take the functions' own names, which a program may then define for itself.
musl: $(MUSL_OBJECTS) $(EMPTY)
	kit/numbers/wrapped $(WRAPPERS) >wrapped
	grep =__ wrapped >out/wrapped
	sed -n 's/^--wrap=\([a-z].*\)/\1 __real_\1\n__wrap_\1 \1/p' wrapped >renamed
	$(ARCHIVE) math.a $(MATH_OBJECTS)
	riscv64-unknown-elf-objcopy --redefine-syms renamed math.a
	$(ARCHIVE) out/libc.a $(filter-out $(MATH_OBJECTS),$(MUSL_OBJECTS))
	kit/zig ar qsDL out/libc.a math.a

# The kernel

KERNEL_OBJECTS := $(call objects,$(sort $(wildcard kit/linux/kernel/*.[cS])))

# Debian's objcopy does not know the relocations of DWARF 5.
$(KERNEL_OBJECTS): COMPILE = $(CLANG) -std=gnu17 -gdwarf-4 -D_GNU_SOURCE -I. -fno-strict-aliasing \
	$(STRICT) -Wmissing-prototypes
$(KERNEL_OBJECTS): call_names.h

call_names.h:
	sed -n 's/^#define SYS_\([a-z0-9_]*\)[[:space:]]*[0-9][0-9]*$$/CALL(\1)/p' \
		lib/libc/include/riscv32-linux-musl/bits/syscall.h >$@

# The kernel's own names are hidden, so that a program may use them too.
kernel: $(KERNEL_OBJECTS)
	kit/linux/ld --relocatable -o whole.o $^
	riscv64-unknown-elf-objcopy --wildcard -G _start -G '__kit_*' -G 'contrail_*' whole.o out/kernel.o

# libc++, with what it needs for exceptions

EDITED_HEADERS := out/locale out/__charconv/from_chars_integral.h \
	out/__format/formatter_floating_point.h out/__format/formatter_integral.h
CXX_OBJECTS := $(call objects,charconv.cpp \
	$(filter-out %/charconv.cpp %/new.cpp %/cxa_noexception.cpp %/int128_builtins.cpp, \
	$(sort $(wildcard $(addsuffix /*.cpp,$(addprefix lib/libcxx/src,/. /filesystem /ryu) \
	lib/libcxxabi/src)))) lib/libunwind/src/libunwind.cpp)
UNWIND_OBJECTS := $(call objects,$(sort $(wildcard lib/libunwind/src/Unwind[LR]*.[cS])))
UNWIND := -w -g1 -DNDEBUG -D_LIBUNWIND_IS_NATIVE_ONLY -funwind-tables

$(CXX_OBJECTS): COMPILE = kit/c++ -ffile-prefix-map=lib=kit/lib -std=c++23 $(UNWIND) -Ilib/libcxx/src \
	-D_LIBCPP_BUILDING_LIBRARY -D_LIBCXXABI_BUILDING_LIBRARY -DLIBCXX_BUILDING_LIBCXXABI
$(UNWIND_OBJECTS): COMPILE = $(CLANG) $(UNWIND) -fexceptions -Ilib/libunwind/include

$(EDITED_HEADERS): out/%: lib/libcxx/include/%
	mkdir -p $(@D)
	sed -f kit/numbers/libc++.sed $< >$@

charconv.cpp: lib/libcxx/src/charconv.cpp
	sed -f kit/numbers/libc++.sed $< >$@

c++-headers: $(EDITED_HEADERS)

c++: $(CXX_OBJECTS) $(UNWIND_OBJECTS)
	$(ARCHIVE) out/libc++.a $^
