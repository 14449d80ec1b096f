/* Increments a counter in a shared mapping of the file argv[1] until a signal ends it. */
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    volatile long *counter = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
    if (counter == MAP_FAILED) return 1;
    ++*counter;
    close(creat("/tmp/is-writing", 0600));
    for (;; usleep(100)) ++*counter;
}
