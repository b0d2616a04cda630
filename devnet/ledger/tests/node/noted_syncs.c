/* Preloaded into a node: appends the path of each file or folder that it syncs to the file that NOTED_SYNCS names. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, sizeof path - 1);
    int notes = open(getenv("NOTED_SYNCS"), O_WRONLY | O_CREAT | O_APPEND, 0600);
    path[length] = '\n';
    if (write(notes, path, length + 1) < 0) abort();
    close(notes);
    return syscall(SYS_fsync, file);
}
