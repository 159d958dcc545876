/* Which of a name's addresses an attempt goes to. A replica that is paused or cut off still accepts connections, and
 * libcurl always begins with the first address. So those that have failed are shunned, until no other is left. */
#include <arpa/inet.h>
#include <stddef.h>
#include <string.h>
#include <sys/socket.h>

#include "internal.h"

static const char *url_of(const struct call *call) { return call->client->urls[call->attempt.endpoint]; }

static bool is_of_endpoint(const struct shunned *one, const struct call *call) {
    return !strncmp(one->url, url_of(call), sizeof one->url - 1);
}

static struct shunned *find(const struct call *call, const char *host) {
    for (struct shunned *one = call->client->shunned; one < call->client->shunned + MAX_SHUNNED; one++)
        if (is_of_endpoint(one, call) && !strcmp(one->host, host))
            return one;
    return NULL;
}

bool khi_may_use(struct call *call, const char *host) {
    if (find(call, host))
        return false;
    snprintf(call->attempt.host, sizeof call->attempt.host, "%s", host);
    return true;
}

curl_socket_t khi_open_socket(void *arg, curlsocktype purpose, struct curl_sockaddr *to) {
    (void)purpose;
    struct call *call = arg;
    union {
        struct sockaddr_in four;
        struct sockaddr_in6 six;
    } address = {0};
    char host[sizeof call->attempt.host] = "";
    memcpy(&address, (const char *)to + offsetof(struct curl_sockaddr, addr),
           to->addrlen < sizeof address ? to->addrlen : sizeof address);
    inet_ntop(to->family, to->family == AF_INET ? (void *)&address.four.sin_addr : (void *)&address.six.sin6_addr, host,
              sizeof host);
    if (khi_may_use(call, host)) {
        curl_socket_t opened = socket(to->family, to->socktype, to->protocol);
        khi_begin_handshake(call, opened);
        return opened;
    }
    call->attempt.passed_over = true;
    return CURL_SOCKET_BAD;
}

void khi_shun(const struct call *call) {
    const char *host = call->attempt.host, *given = strchr(url_of(call), '/') + 2;
    bool is_name = *given != '[' && (strncmp(given, host, strlen(host)) || given[strlen(host)] != ':');
    if (!*host || !is_name || find(call, host))
        return;
    struct shunned *one = &call->client->shunned[call->client->shunnings++ % MAX_SHUNNED];
    snprintf(one->url, sizeof one->url, "%s", url_of(call));
    memcpy(one->host, host, sizeof one->host);
}

void khi_forgive(const struct call *call, bool all) {
    for (struct shunned *one = call->client->shunned; one < call->client->shunned + MAX_SHUNNED; one++)
        if (is_of_endpoint(one, call) && (all || !strcmp(one->host, call->attempt.host)))
            *one->url = '\0';
}
