/* Touches MEBIBYTES of new memory from THREAD_COUNT threads, and prints the rate. */
#include <err.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static size_t bytes_per_thread;

static void *touch_memory(void *unused) {
    char *memory = mmap(NULL, bytes_per_thread, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) err(1, "mmap of %zu bytes", bytes_per_thread);
    for (size_t offset = 0; offset < bytes_per_thread; offset += 4096) memory[offset] = 1;
    return NULL;
}

static double get_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) errx(2, "usage: grow MEBIBYTES THREAD_COUNT");
    long mebibytes = atol(arguments[1]), thread_count = atol(arguments[2]);
    bytes_per_thread = (mebibytes << 20) / thread_count;
    pthread_t threads[thread_count];
    double start_seconds = get_seconds();
    for (int index = 0; index < thread_count; index++)
        if (pthread_create(&threads[index], NULL, touch_memory, NULL)) errx(1, "cannot start thread %d", index);
    for (int index = 0; index < thread_count; index++) pthread_join(threads[index], NULL);
    printf("grew by %ld MiB at %.0f MiB/s\n", mebibytes, mebibytes / (get_seconds() - start_seconds));
    sleep(2);
}
