/* Preloaded into a node: no sync returns while the file that HUNG_DISK names exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_once_mended(long call, int file) {
    while (access(getenv("HUNG_DISK"), F_OK) == 0) usleep(10000);
    return syscall(call, file);
}

int fsync(int file) { return sync_once_mended(SYS_fsync, file); }
int fdatasync(int file) { return sync_once_mended(SYS_fdatasync, file); }
