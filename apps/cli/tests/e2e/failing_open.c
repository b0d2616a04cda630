// Opening a file whose path holds $FAILING_FILE fails with $FAILING_ERRNO.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!strstr(path, getenv("FAILING_FILE"))) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    errno = atoi(getenv("FAILING_ERRNO"));
    return -1;
}
