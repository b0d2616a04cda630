// Preloaded into a node. Adds the seconds that the file named by CLOCK_OFFSET holds to the time of day, and counts there how often.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static volatile struct { int64_t offset_s, misreadings; } *shared;
static int (*real)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_offset(void) {
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("CLOCK_OFFSET"), O_RDWR | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && shared && shared->offset_s) {
        time->tv_sec += shared->offset_s;
        shared->misreadings++;
    }
    return result;
}
