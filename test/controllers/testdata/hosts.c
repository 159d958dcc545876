/* Preloaded, it gives every name the addresses 127.0.0.2 and 127.0.0.1, in that order. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    (void)name;
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    int failure = real("127.0.0.2", service, hints, found);
    while (!failure && *found)
        found = &(*found)->ai_next;
    return failure ? failure : real("127.0.0.1", service, hints, found);
}
