/* Preloaded into a node: its clock is a day fast while the file that FAST_CLOCK names exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && access(getenv("FAST_CLOCK"), F_OK) == 0) now->tv_sec += 86400;
    return failed;
}
