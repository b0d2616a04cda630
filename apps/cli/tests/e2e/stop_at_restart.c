/* Preloaded into an operator: it gets SIGTERM at the last instant before it starts again, once. A handler would have
   no time to act on that signal, which one that does nothing stands for. */
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static void too_late(int number) {}

int execvp(const char *path, char *const arguments[]) {
    signal(SIGTERM, too_late);
    kill(getpid(), SIGTERM);
    unsetenv("LD_PRELOAD");
    return execv(path, arguments);
}
