// Preloaded into one node, to stand in for a disk on which some requests hang. Nothing else is changed.
// While the file $HANG.sync exists, syncs of the paths that contain its text wait. $HANG.read does the same for reads.
// With $COLD set, no block is ever in the page cache (preadv2 gives EAGAIN), as when the data is far larger than memory.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static void hold(int fd, const char *kind) {
    char link[64], path[4096] = "", flag[4096], part[256] = "/store";
    snprintf(flag, sizeof flag, "%s.%s", getenv("HANG"), kind);
    int file = open(flag, O_RDONLY);
    if (file < 0) return;
    if (read(file, part, sizeof part - 1) < 0) abort();
    close(file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, part))
        while (access(flag, F_OK) == 0) usleep(2000);
}
int fdatasync(int fd) { hold(fd, "sync"); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { hold(fd, "sync"); return syscall(SYS_fsync, fd); }
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) { hold(fd, "read"); return syscall(SYS_pread64, fd, bytes, count, at); }

__attribute__((constructor)) static void never_cached(void) {
    struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {4, steps};
    if (getenv("COLD") && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program))) abort();
}
