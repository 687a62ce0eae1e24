// A disk that hangs, loaded with LD_PRELOAD. While the file $HANG exists, no flush returns if its path has that file's text.
// The next flush renames $HANG.any to it. That of a directory named log renames $HANG.log, and that of a segment $HANG.segment.
#define _GNU_SOURCE
#include <fcntl.h>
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

static int is_hung(const char *hang, const char *path) {
    char part[256] = {0};
    int file = open(hang, O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    ssize_t length = read(file, part, sizeof part - 1);
    close(file);
    return length >= 0 && strstr(path, part);
}

static int flush(long call, int fd) {
    const char *hang = getenv("HANG");
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    if (length > 4 && !strcmp(path + length - 4, "/log")) spring(hang, "log");
    if (strstr(path, "/payloads/")) spring(hang, "segment");
    spring(hang, "any");
    while (is_hung(hang, path)) usleep(20000);
    return syscall(call, fd);
}

int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
