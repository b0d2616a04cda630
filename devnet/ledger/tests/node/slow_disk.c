/* Preloaded into a node: each sync takes 0.7 s while the file that SLOW_DISK names exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(long call, int file) {
    if (access(getenv("SLOW_DISK"), F_OK) == 0) usleep(700000);
    return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
