#pragma once

#include <sys/cdefs.h>

#define FIONREAD 0x541B
#define FIONBIO 0x5421

__BEGIN_DECLS
int ioctl(int fd, unsigned long request, ...);
__END_DECLS
