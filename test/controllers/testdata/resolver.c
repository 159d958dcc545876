/* Preloaded, it makes every name 127.0.0.1, after as many seconds as the file $LOOK_UP has bytes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    (void)name;
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    struct stat file;
    if (stat(getenv("LOOK_UP"), &file) == 0)
        sleep((unsigned)file.st_size);
    return real("127.0.0.1", service, hints, found);
}
