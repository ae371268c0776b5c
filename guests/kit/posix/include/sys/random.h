#pragma once

#include <sys/cdefs.h>
#include <sys/types.h>

__BEGIN_DECLS
ssize_t getrandom(void *bytes, size_t length, unsigned flags);
__END_DECLS
