/* What a guest does not have. Portable programs must link with these functions, and most carry on
 * when they fail as they would in an empty, read-only file system with one ordinary user. */
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <ifaddrs.h>
#include <pwd.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <syslog.h>
#include <unistd.h>

#pragma GCC diagnostic ignored "-Wunused-parameter"

#define GIVES(value, declaration) __attribute__((weak)) declaration { return value; }
#define FAILS(error, declaration) GIVES((errno = error, -1), declaration)
#define DOES_NOTHING(declaration) GIVES(, declaration)

enum { USER = 1000 };

FAILS(flags & O_CREAT ? EROFS : ENOENT, int open(const char *path, int flags, ...))
FAILS(ENOENT, int stat(const char *path, struct stat *status))
FAILS(ENOENT, int access(const char *path, int mode))
FAILS(ENOENT, int unlink(const char *path))
FAILS(ENOENT, int rename(const char *from, const char *to))
FAILS(ENOENT, int chdir(const char *path))
FAILS(EROFS, int mkdir(const char *path, mode_t mode))
FAILS(ESPIPE, off_t lseek(int fd, off_t offset, int whence))
FAILS(EINVAL, int fsync(int fd))
GIVES((errno = ENOTTY, 0), int isatty(int fd))
GIVES(022, mode_t umask(mode_t mask))
GIVES((errno = ENOENT, NULL), DIR *opendir(const char *path))
GIVES((errno = EBADF, NULL), struct dirent *readdir(DIR *folder))
FAILS(EBADF, int closedir(DIR *folder))

FAILS(ENOSYS, pid_t fork(void))
FAILS(ENOSYS, int execv(const char *path, char *const arguments[]))
FAILS(ENOSYS, int execvp(const char *path, char *const arguments[]))
FAILS(ENOSYS, int dup(int fd))
FAILS(ENOSYS, int dup2(int fd, int to))
FAILS(ECHILD, pid_t waitpid(pid_t process, int *status, int options))
FAILS(EPERM, pid_t setsid(void))
GIVES(1, pid_t getpid(void))

GIVES(USER, uid_t getuid(void))
GIVES(USER, uid_t geteuid(void))
GIVES(USER, gid_t getgid(void))
GIVES(USER, gid_t getegid(void))
FAILS(EPERM, int setuid(uid_t user))
FAILS(EPERM, int setgid(gid_t group))
FAILS(EPERM, int initgroups(const char *user, gid_t group))
GIVES(NULL, struct passwd *getpwnam(const char *name))
GIVES(NULL, struct passwd *getpwuid(uid_t user))
GIVES(NULL, struct group *getgrnam(const char *name))

GIVES(NULL, void *dlopen(const char *path, int flags))
GIVES(NULL, void *dlsym(void *library, const char *name))
GIVES(-1, int dlclose(void *library))
GIVES("a guest cannot load libraries", char *dlerror(void))

FAILS(ENOSYS, int getifaddrs(struct ifaddrs **list))
DOES_NOTHING(void freeifaddrs(struct ifaddrs *list))
DOES_NOTHING(void openlog(const char *name, int options, int facility))
DOES_NOTHING(void closelog(void))
