/* Preloaded into a node: like a hung disk, but one that holds its standard error too. */
#include "hung_disk.c"

ssize_t write(int file, const void *bytes, size_t count) {
    while (file == STDERR_FILENO && access(getenv("HUNG_DISK"), F_OK) == 0) usleep(10000);
    return syscall(SYS_write, file, bytes, count);
}
