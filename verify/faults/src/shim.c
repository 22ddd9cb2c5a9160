// Preloaded into every process of a test cluster, so that a test can break its network, disk and clock
// with no privileges and no change to the program. The test writes its wishes on a shared file, the
// board, whose layout board.rs repeats.
//
// A cut link is a socket that has nothing to read: bytes and the close wait in the kernel, as they would
// in a retransmission queue, and arrive late when the link is healed.

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 64, PORTS = 65536, LISTENERS = 128, DESCRIPTORS = 16384, SECTOR_BYTES = 512 };
enum { SLOW_SYNC_US = 50000, HANG_CHECK_US = 5000 };
enum disk { SOUND, SLOW, HUNG, FULL, FAILS_ONE_SYNC, TEARS_A_WRITE };

struct slot {
    _Atomic int64_t pid;
    _Atomic int64_t disk;
    _Atomic int64_t date_offset_s;
    _Atomic uint64_t deaf_to; // One bit for each slot.
    _Atomic int64_t hits;     // Calls that a fault has changed.
    char data_dir[472];
};

struct board {
    struct slot slots[SLOTS];
    // Process ids by port. Connections to different listeners may have the same port of their own.
    _Atomic int32_t listeners[PORTS];
    _Atomic int32_t dialers[LISTENERS][PORTS];
};

static struct board *board;
static pid_t own_pid;

__attribute__((constructor)) static void map_board(void) {
    const char *path = getenv("COUNTERSIGN_FAULT_BOARD");
    int fd = path ? open(path, O_RDWR) : -1;
    if (fd < 0 || ftruncate(fd, sizeof *board) != 0) abort();
    void *memory = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (memory == MAP_FAILED) abort();
    close(fd);
    own_pid = getpid();
    board = memory;
}

static struct slot *slot_of(pid_t pid) {
    for (int i = 0; board && pid && i < SLOTS; i++)
        if (board->slots[i].pid == pid) return &board->slots[i];
    return NULL;
}

// A process that the test has not listed has no faults.
static struct slot *own_slot(void) {
    static struct slot unlisted;
    static struct slot *_Atomic own;
    if (!own) own = slot_of(own_pid);
    return own ? own : &unlisted;
}

// The clock.

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*_Atomic real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && own_slot()->date_offset_s) {
        time->tv_sec += own_slot()->date_offset_s;
        own_slot()->hits++;
    }
    return result;
}

// The network.

static struct {
    int poller;
    struct epoll_event event;
    _Atomic bool is_held;
} watched[DESCRIPTORS];
static _Atomic bool any_held;

static uint16_t port_of(int fd, long call) {
    struct sockaddr_in address = {0};
    socklen_t length = sizeof address;
    return syscall(call, fd, &address, &length) == 0 && address.sin_family == AF_INET ? ntohs(address.sin_port) : 0;
}

int listen(int fd, int backlog) {
    board->listeners[port_of(fd, SYS_getsockname)] = own_pid;
    return syscall(SYS_listen, fd, backlog);
}

int connect(int fd, __CONST_SOCKADDR_ARG address, socklen_t length) {
    const struct sockaddr_in *to = address.__sockaddr_in__;
    int result = syscall(SYS_connect, fd, to, length), error = errno;
    if (to->sin_family == AF_INET) board->dialers[ntohs(to->sin_port) % LISTENERS][port_of(fd, SYS_getsockname)] = own_pid;
    errno = error;
    return result;
}

static bool is_cut(int fd) {
    uint64_t deaf_to = own_slot()->deaf_to;
    if (!deaf_to || fd < 0 || fd >= DESCRIPTORS) return false;
    uint16_t here = port_of(fd, SYS_getsockname), there = port_of(fd, SYS_getpeername);
    // A socket that has been reset has no peer any more, but its bytes can still be read.
    if (!there) return here && watched[fd].is_held;
    bool was_accepted = board->listeners[here] == own_pid;
    struct slot *sender = slot_of(was_accepted ? board->dialers[here % LISTENERS][there] : board->listeners[there]);
    return sender && deaf_to >> (sender - board->slots) & 1;
}

static ssize_t hold(int fd) {
    own_slot()->hits++;
    watched[fd].is_held = true;
    any_held = true;
    errno = EAGAIN;
    return -1;
}

ssize_t recv(int fd, void *buffer, size_t length, int flags) {
    return is_cut(fd) ? hold(fd) : syscall(SYS_recvfrom, fd, buffer, length, flags, NULL, NULL);
}

ssize_t readv(int fd, const struct iovec *parts, int count) {
    return is_cut(fd) ? hold(fd) : syscall(SYS_readv, fd, parts, count);
}

int epoll_ctl(int poller, int operation, int fd, struct epoll_event *event) {
    if (operation != EPOLL_CTL_DEL && fd >= 0 && fd < DESCRIPTORS) {
        watched[fd].poller = poller;
        watched[fd].event = *event;
    }
    return syscall(SYS_epoll_ctl, poller, operation, fd, event);
}

// The event for a held socket's bytes is spent, so after a heal it has to be raised again.
int epoll_wait(int poller, struct epoll_event *events, int count, int timeout_ms) {
    static _Atomic uint64_t last_deaf_to;
    uint64_t deaf_to = own_slot()->deaf_to;
    bool may_be_healed = atomic_exchange(&last_deaf_to, deaf_to) != deaf_to || !deaf_to;
    if (may_be_healed && atomic_exchange(&any_held, false))
        for (int fd = 0; fd < DESCRIPTORS; fd++)
            if (atomic_exchange(&watched[fd].is_held, false))
                syscall(SYS_epoll_ctl, watched[fd].poller, EPOLL_CTL_MOD, fd, &watched[fd].event);
    return syscall(SYS_epoll_pwait, poller, events, count, timeout_ms, NULL, 0);
}

// The disk.

// Waits while the disk hangs, and returns any other fault that applies to this file.
static enum disk reach_disk(int fd, char link[static 32]) {
    struct slot *own = own_slot();
    if (own->disk == SOUND) return SOUND;
    char path[sizeof own->data_dir + 1] = {0};
    snprintf(link, 32, "/proc/self/fd/%d", fd);
    size_t length = strlen(own->data_dir);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, own->data_dir, length) != 0) return SOUND;
    if (path[length] != '/' && path[length] != '\0') return SOUND;
    for (; own->disk == HUNG; usleep(HANG_CHECK_US)) own->hits++;
    return own->disk;
}

static int fail_with(int error) {
    own_slot()->hits++;
    errno = error;
    return -1;
}

// Every other sector reaches the disk, and the process dies. Opening the file anew leaves O_DIRECT behind.
static void tear(const char *link, const char *bytes, size_t length, off_t offset) {
    int fd = open(link, O_WRONLY);
    for (size_t done = 0, part; done < length; done += part) {
        off_t at = offset + done;
        part = SECTOR_BYTES - at % SECTOR_BYTES;
        if (part > length - done) part = length - done;
        if ((at / SECTOR_BYTES + own_pid) % 2) syscall(SYS_pwrite64, fd, bytes + done, part, at);
    }
    own_slot()->hits++;
    kill(own_pid, SIGKILL);
    for (;;) pause();
}

// A negative offset stands for the file's position.
static bool may_write(int fd, const void *bytes, size_t length, off_t offset) {
    char link[32];
    enum disk disk = reach_disk(fd, link);
    if (disk == TEARS_A_WRITE && length > SECTOR_BYTES)
        tear(link, bytes, length, offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset);
    return disk != FULL;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return may_write(fd, bytes, length, -1) ? syscall(SYS_write, fd, bytes, length) : fail_with(ENOSPC);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return may_write(fd, bytes, length, offset) ? syscall(SYS_pwrite64, fd, bytes, length, offset) : fail_with(ENOSPC);
}

static int sync_with(long call, int fd) {
    char link[32];
    enum disk disk = reach_disk(fd, link);
    if (disk == FAILS_ONE_SYNC && atomic_exchange(&own_slot()->disk, SOUND) == FAILS_ONE_SYNC) return fail_with(EIO);
    if (disk == SLOW) {
        own_slot()->hits++;
        usleep(SLOW_SYNC_US);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return sync_with(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_with(SYS_fdatasync, fd); }
