/*
 * Serves IMAGE at the regular file MOUNT_FILE with the timing of a hard disk: one FIFO queue for reads and writes, and
 * a service time of bytes / rate, plus the seek time unless a request continues the previous one.
 *
 * Each input line "BYTES_PER_SECOND SEEK_NANOSECONDS" sets the timing, and is answered with the cumulative counters
 * "READ_BYTES WRITTEN_BYTES SEEK_COUNT BUSY_NANOSECONDS LATE_NANOSECONDS". The process exits at the end of its input.
 */
#define _GNU_SOURCE
#define FUSE_USE_VERSION 35
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_REQUEST_BYTES = 1 << 20, QUEUE_CAPACITY = 4096, PAGE_BYTES = 4096 };
static const int64_t NANOS_PER_SECOND = 1000000000;

static struct request {
    fuse_req_t handle;
    int64_t completion_ns;
    size_t size;
    char *read_buffer; /* NULL for a write */
} queue[QUEUE_CAPACITY];
static size_t head_index, tail_index;
static int64_t bytes_per_second = INT64_MAX, seek_ns, last_completion_ns;
static int64_t read_bytes, written_bytes, seek_count, busy_ns, late_ns;
static off_t last_end_offset = -1;
static int image_descriptor;

static int64_t get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
}

static char *allocate_buffer(size_t size) {
    void *buffer;
    if (posix_memalign(&buffer, PAGE_BYTES, size)) errx(1, "cannot allocate %zu bytes", size);
    return buffer;
}

/* Precedes the access to the image, so that the access overlaps the service time. */
static void enqueue_request(fuse_req_t handle, off_t offset, size_t size, char *read_buffer) {
    if (tail_index - head_index == QUEUE_CAPACITY) errx(1, "more than %d requests are queued", QUEUE_CAPACITY);
    int64_t arrival_ns = get_time_ns();
    int64_t service_ns = size * NANOS_PER_SECOND / bytes_per_second;
    if (offset != last_end_offset) {
        service_ns += seek_ns;
        seek_count++;
    }
    last_completion_ns = (last_completion_ns > arrival_ns ? last_completion_ns : arrival_ns) + service_ns;
    last_end_offset = offset + size;
    busy_ns += service_ns;
    queue[tail_index++ % QUEUE_CAPACITY] = (struct request){handle, last_completion_ns, size, read_buffer};
}

static void complete_request(void) {
    struct request *request = &queue[head_index++ % QUEUE_CAPACITY];
    if (request->read_buffer) {
        fuse_reply_buf(request->handle, request->read_buffer, request->size);
        free(request->read_buffer);
    } else {
        fuse_reply_write(request->handle, request->size);
    }
    /* A late reply costs disk time only if no other request is being served. */
    if (head_index == tail_index) late_ns += get_time_ns() - request->completion_ns;
}

static void handle_init(void *context, struct fuse_conn_info *connection) {
    connection->max_write = MAX_REQUEST_BYTES;
    connection->max_background = connection->congestion_threshold = QUEUE_CAPACITY / 2;
    connection->want &= ~FUSE_CAP_SPLICE_READ;
}

static void handle_getattr(fuse_req_t handle, fuse_ino_t inode, struct fuse_file_info *file) {
    struct stat attributes;
    if (fstat(image_descriptor, &attributes)) fuse_reply_err(handle, errno);
    else fuse_reply_attr(handle, &attributes, 86400);
}

static void handle_open(fuse_req_t handle, fuse_ino_t inode, struct fuse_file_info *file) {
    file->direct_io = 1;
    fuse_reply_open(handle, file);
}

static void handle_read(fuse_req_t handle, fuse_ino_t inode, size_t size, off_t offset, struct fuse_file_info *file) {
    char *buffer = allocate_buffer(size);
    enqueue_request(handle, offset, size, buffer);
    read_bytes += size;
    if (pread(image_descriptor, buffer, size, offset) != (ssize_t)size) err(1, "pread of %zu bytes from IMAGE", size);
}

static void handle_write(
    fuse_req_t handle, fuse_ino_t inode, const char *data, size_t size, off_t offset, struct fuse_file_info *file) {
    enqueue_request(handle, offset, size, NULL);
    written_bytes += size;
    char *buffer = memcpy(allocate_buffer(size), data, size);
    if (pwrite(image_descriptor, buffer, size, offset) != (ssize_t)size) err(1, "pwrite of %zu bytes to IMAGE", size);
    free(buffer);
}

/* A discard, which returns space of the image and takes no disk time. */
static void handle_fallocate(
    fuse_req_t handle, fuse_ino_t inode, int mode, off_t offset, off_t size, struct fuse_file_info *file) {
    fuse_reply_err(handle, fallocate(image_descriptor, mode, offset, size) ? errno : 0);
}

/* Returns 0 at the end of the input. The caller sends a line only after the answer to the previous one. */
static int handle_command(void) {
    if (scanf("%" SCNd64 " %" SCNd64, &bytes_per_second, &seek_ns) != 2 || bytes_per_second <= 0) return 0;
    int64_t queued_ns = last_completion_ns - get_time_ns();
    printf("%" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 "\n", read_bytes, written_bytes, seek_count,
           busy_ns - (queued_ns > 0 ? queued_ns : 0), late_ns);
    return fflush(stdout) == 0;
}

static void serve_requests(struct fuse_session *session) {
    struct fuse_buf buffer = {0};
    struct pollfd inputs[] = {{fuse_session_fd(session), POLLIN}, {STDIN_FILENO, POLLIN}};
    while (!fuse_session_exited(session)) {
        int64_t delay_ns = head_index == tail_index ? 60 * NANOS_PER_SECOND
                                                    : queue[head_index % QUEUE_CAPACITY].completion_ns - get_time_ns();
        if (delay_ns <= 0) {
            complete_request();
            continue;
        }
        struct timespec timeout = {delay_ns / NANOS_PER_SECOND, delay_ns % NANOS_PER_SECOND};
        if (ppoll(inputs, 2, &timeout, NULL) <= 0) continue;
        if (inputs[1].revents && !handle_command()) return;
        if (!inputs[0].revents) continue;
        int result = fuse_session_receive_buf(session, &buffer);
        if (result > 0) fuse_session_process_buf(session, &buffer);
        else if (result != -EINTR) return;
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) errx(2, "usage: seek_disk IMAGE MOUNT_FILE");
    if ((image_descriptor = open(arguments[1], O_RDWR)) < 0) err(1, "open %s", arguments[1]);
    /* Keeps the image out of the machine's dirty pages. Before Linux 6.6, tmpfs refuses the flag and needs none. */
    fcntl(image_descriptor, F_SETFL, O_DIRECT);
    prctl(PR_SET_TIMERSLACK, 1);
    /* Reclaim in a worker's cgroup waits for this process. */
    prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);

    struct fuse_lowlevel_ops operations = {.init = handle_init, .getattr = handle_getattr, .open = handle_open,
                                           .read = handle_read, .write = handle_write, .fallocate = handle_fallocate};
    struct fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
    struct fuse_session *session = fuse_session_new(&fuse_arguments, &operations, sizeof operations, NULL);
    if (!session || fuse_session_mount(session, arguments[2])) errx(1, "cannot mount %s", arguments[2]);
    serve_requests(session);
    fuse_session_unmount(session);
    return 0;
}
