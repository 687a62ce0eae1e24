// A disk that hangs, loaded with LD_PRELOAD. No flush returns while the file $HANG exists.
// The next flush renames $HANG.any to it. The next flush of a directory named log renames $HANG.log to it.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void spring(const char *hang, const char *trap) {
    char armed[4096];
    snprintf(armed, sizeof armed, "%s.%s", hang, trap);
    rename(armed, hang);
}

static int flush(long call, int fd) {
    const char *hang = getenv("HANG");
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    if (length > 4 && !strcmp(path + length - 4, "/log")) spring(hang, "log");
    spring(hang, "any");
    while (!access(hang, F_OK)) usleep(20000);
    return syscall(call, fd);
}

int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
