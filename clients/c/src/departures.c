/* A request that is still leaving over a thin link, or a reply that is still arriving, is no silence. */
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "internal.h"

enum { QUICK_MS = 100 }; /* within which most attempts are answered, and never come here */

static int port_of(int socket) {
    union {
        struct sockaddr any;
        struct sockaddr_in v4;
        struct sockaddr_in6 v6;
    } address = {0};
    socklen_t size = sizeof address;
    if (getsockname(socket, &address.any, &size) != 0)
        return 0;
    return ntohs(address.any.sa_family == AF_INET6 ? address.v6.sin6_port : address.v4.sin_port);
}

/* libcurl names a transfer's socket only once that has ended. Returns -1 if there is none. */
static int socket_of(const struct call *call) {
    for (int socket = 0; (size_t)socket < call->client->descriptors; socket++)
        if (khi_owns_socket(call->client, socket) && port_of(socket) == call->attempt.local_port)
            return socket;
    return -1;
}

/* How many of the bytes that were written the kernel still holds, if that can be told. */
static int unacknowledged(int socket) {
    int count = 0;
    return socket >= 0 && ioctl(socket, TIOCOUTQ, &count) == 0 ? count : 0;
}

void khi_note_departures(struct call *call, int64_t now) {
    struct attempt *attempt = &call->attempt;
    if (!attempt->sent || attempt->answered || attempt->departed || now - attempt->asked < QUICK_MS)
        return;
    int held = unacknowledged(socket_of(call));
    if (attempt->unacknowledged && held != attempt->unacknowledged) /* It rises only if some has left. */
        attempt->heard = now;
    curl_off_t written = 0;
    curl_easy_getinfo(attempt->transfer, CURLINFO_SIZE_UPLOAD_T, &written);
    attempt->unacknowledged = held;
    attempt->departed = held == 0 && written >= attempt->length;
}

void khi_note_arrivals(struct call *call, int64_t now) {
    struct tcp_info info = {0};
    socklen_t size = sizeof info;
    int socket = call->attempt.sent ? socket_of(call) : -1;
    if (socket >= 0 && getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
        size > offsetof(struct tcp_info, tcpi_last_data_recv))
        call->attempt.heard = khi_max(call->attempt.heard, now - info.tcpi_last_data_recv);
}

void khi_drop_unsent(const struct call *call) {
    int socket = call->attempt.unacknowledged ? socket_of(call) : -1;
    if (unacknowledged(socket))
        setsockopt(socket, SOL_SOCKET, SO_LINGER, &(struct linger){.l_onoff = 1}, sizeof(struct linger));
}
