#include <stdlib.h>
#include <string.h>

#include "internal.h"

enum {
    LASTING_MS = 10000, /* in which a certificate may be renewed */
    LONGEST_LEARNT_MS = 7000,
    STAY_MS = 700, /* with a replica that has no room, since to leave costs the group a handshake */
    SHORTEST_PAUSE_MS = 30,
    LAST_REPEAT_MS = 500, /* that a refused call needs for another try, besides the usual wait */
};

static size_t majority(const struct call *call) { return call->client->endpoints / 2 + 1; }

/* Doubles with each round of the replicas that a call has made, up to so many times. */
static int64_t doubling(const struct call *call, size_t guesses, size_t most) {
    size_t rounds = call->failures / (call->client->endpoints + 2 * guesses); /* Those take turns with the others. */
    return INT64_C(1) << (rounds < most ? rounds : most);
}

/* A minority may hang. After a silent majority the path may be to blame, so the next replica gets longer. */
int64_t khi_patience(const struct call *call, int64_t at_first) {
    bool suspects_path = call->silences % (majority(call) + 1) == majority(call);
    int64_t usual = call->client->usual_wait, left = call->deadline - call->attempt.began;
    int64_t learnt = khi_min(3 * usual, LONGEST_LEARNT_MS);
    learnt = khi_min(learnt, khi_max(usual, left / 3)); /* which leaves time for another replica */
    /* No member's own address is known to work, and a wait at one keeps a client from its tunnel. */
    if (!call->client->roster.direct && call->attempt.endpoint >= call->client->endpoints)
        return (at_first + learnt) * doubling(call, call->client->roster.spares, 3);
    return (at_first + learnt) * khi_max(doubling(call, 0, 3), suspects_path ? 4 : 1);
}

void khi_answered(struct call *call, int64_t waited) {
    kh_client *client = call->client;
    if (waited >= 0) { /* One long wait may have been an election, so it takes two. */
        client->usual_wait = call->silences >= majority(call) ? waited : khi_min(waited, client->last_wait);
        client->last_wait = waited;
    }
    client->owed_answers -= client->owed_answers > 0;
    call->failures = call->silences = client->silences = 0;
    call->shut_out_since = 0;
    free(call->refusers);
    call->refusers = NULL;
}

/* If each client repeats only one call for every ten that are answered, an overloaded group gets at most a tenth more.
 */
static bool may_repeat(kh_client *client) {
    enum { SPARE_RETRIES = 3, ANSWERS_PER_RETRY = 10 };
    if (client->owed_answers > (size_t)(SPARE_RETRIES - 1) * ANSWERS_PER_RETRY)
        return false;
    client->owed_answers += ANSWERS_PER_RETRY;
    return true;
}

/* From half of the first pause to all of it, and twice that each time, up to the longest. */
static int64_t backoff(kh_client *client, size_t times, int64_t first, int64_t longest) {
    int64_t pause = khi_min(first << (times < 16 ? times : 16), longest);
    return pause / 2 + rand_r(&client->seed) % (pause / 2 + 1);
}

static int64_t pause_in_overload(struct call *call, int64_t usual_pause, int64_t now) {
    int64_t left = call->deadline - now;
    if (call->kind == STREAM)
        return usual_pause;
    if (!strcmp(call->name, "lease/renew") || !strcmp(call->name, "lease/revoke") || !strcmp(call->name, "lock"))
        return khi_min(usual_pause, khi_max(left / 4, 50)); /* A lease's renewal must have several more tries. */
    /* The last try leaves time for its answer. A later one would only put a write's outcome in doubt. */
    int64_t spare = left - khi_min(LAST_REPEAT_MS + call->client->usual_wait, (call->deadline - call->began) / 2);
    if (spare < SHORTEST_PAUSE_MS)
        return left;
    return khi_min(may_repeat(call->client) ? usual_pause : backoff(call->client, call->waits++, 3000, 8000), spare);
}

static bool count_refusers(struct call *call, size_t endpoint, enum failure failure) {
    const char *code = failure == CERTIFICATE   ? "certificate"
                       : failure == REVOKED     ? "revoked"
                       : failure == OTHER_GROUP ? "other_group"
                                                : NULL;
    if (endpoint >= call->client->endpoints) /* A spare does not stand for the group. */
        return false;
    if (code && !call->refusers)
        call->refusers = calloc(call->client->endpoints, sizeof *call->refusers);
    if (!call->refusers || (!code && failure != DECLINED && failure != CROWDED && failure != BUSY))
        return false; /* Those three have let the client in. */
    call->refusers[endpoint] = code != NULL;
    size_t count = 0;
    for (size_t i = 0; i < call->client->endpoints; i++)
        count += call->refusers[i];
    if (count < majority(call))
        call->shut_out_since = 0;
    if (count < majority(call) || !code)
        return false;
    khi_fail(&call->shut_out, KH_REFUSED, code, "%s", call->outcome.message);
    if (call->shut_out_since == 0)
        call->shut_out_since = khi_now();
    return khi_now() - call->shut_out_since >= LASTING_MS;
}

bool khi_move_on(struct call *call, size_t endpoint, enum failure failure) {
    kh_client *client = call->client;
    int64_t now = khi_now();
    if (failure == CROWDED && now - call->began < STAY_MS) {
        call->retry_at = now + backoff(client, call->pauses++, 2 * SHORTEST_PAUSE_MS, STAY_MS);
        return count_refusers(call, endpoint, failure);
    }
    if (failure != BUSY && client->home == endpoint)
        khi_leave_home(client);
    if (failure == SILENT)
        client->silences = ++call->silences;
    call->failures += failure == BUSY ? client->endpoints : 1;
    int64_t pause = (15 + rand_r(&client->seed) % 16) * doubling(call, 0, 5);
    if (failure == BUSY)
        pause = pause_in_overload(call, 4 * pause, now);
    if (failure == BUSY || call->failures % client->endpoints == 0)
        call->retry_at = now + pause;
    return count_refusers(call, endpoint, failure);
}
