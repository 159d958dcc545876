/* A handshake that is slower than it has been shows a full link, which one more handshake would only fill further.
 * So its delay earns a grace: a silence for which a connection is not given up. */
#include <sys/socket.h>

#include "internal.h"

enum {
    JITTER_MS = 100,      /* of delay, which shows nothing */
    GRACE_PER_DELAY = 20, /* A full link also loses packets, and TCP waits twice as long after each loss. */
    LONGEST_MS = 30000,   /* that a grace can have, and for which a handshake tells of the link */
};

static void earn_grace(struct call *call, int64_t *quickest, int64_t now) {
    struct handshake *handshake = &call->attempt.handshake;
    *quickest = khi_min(*quickest, handshake->took);
    int64_t delay = khi_max(handshake->took - *quickest - JITTER_MS, 0);
    call->client->grace = handshake->grace = khi_min(GRACE_PER_DELAY * delay, LONGEST_MS);
    call->client->grace_until = now + LONGEST_MS;
}

void khi_begin_handshake(struct call *call, int socket) {
    if (call->client->roster.secure)
        call->attempt.handshake = (struct handshake){.step = CONNECTING, .socket = socket, .looked = khi_now()};
}

static bool is_connected(int socket) {
    struct sockaddr_storage peer;
    socklen_t size = sizeof peer;
    return getpeername(socket, (struct sockaddr *)&peer, &size) == 0;
}

/* The time in which a step ended is not counted, since the program may have spent it elsewhere. */
void khi_note_handshake(struct call *call, int64_t now) {
    kh_client *client = call->client;
    struct handshake *handshake = &call->attempt.handshake;
    if (handshake->step != CONNECTING && handshake->step != SECURING)
        return;
    if (call->attempt.sent) {
        handshake->step = SECURED;
        earn_grace(call, &client->quickest_handshake, now);
    } else if (handshake->step == CONNECTING && is_connected(handshake->socket)) {
        handshake->step = SECURING;
        earn_grace(call, &client->quickest_connect, now);
    } else {
        handshake->took += khi_max(now - handshake->looked, 0);
    }
    handshake->looked = khi_max(now, handshake->looked);
}

CURLcode khi_yield(CURL *transfer, void *context, void *arg) {
    (void)transfer, (void)context;
    struct call *call = arg;
    struct handshake *handshake = &call->attempt.handshake;
    int64_t now = khi_now();
    khi_note_handshake(call, now);
    if (handshake->grace == 0)
        return CURLE_OK;
    handshake->step = YIELDED;
    call->yields = false;
    call->retry_at = now + khi_min(handshake->grace, (call->deadline - now) / 2);
    return CURLE_ABORTED_BY_CALLBACK;
}

int64_t khi_link_grace(const kh_client *client, int64_t now) { return now < client->grace_until ? client->grace : 0; }

int64_t khi_with_grace(const struct call *call, int64_t patience, int64_t now) {
    const struct attempt *attempt = &call->attempt;
    if (attempt->sent && call->kind == STREAM)
        return patience + khi_link_grace(call->client, now);
    if (!attempt->sent || attempt->handshake.step == SECURED)
        return khi_max(patience, attempt->handshake.grace);
    /* On a connection that has been used before, it leaves a call time for another replica. */
    return khi_max(patience, khi_min(khi_link_grace(call->client, now), (call->deadline - attempt->began) / 2));
}
