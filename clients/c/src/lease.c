#include <stdlib.h>
#include <unistd.h>

#include "internal.h"

enum { LOCK_POLL_MS = 500 };
/* A watch takes a connection, so brief holds get none, and nor do more than so many locks of a client. */
enum { WATCH_AFTER_MS = 250, MAX_WATCHED = 16 };

struct kh_lease {
    struct task task; /* Its call is a renewal. */
    /* It goes round the replicas while that one waits, as a path that has slowed down may leave no time to connect. */
    struct call second;
    int64_t id, ttl;
    int64_t renewed; /* when the last renewal that was confirmed set out */
    bool lost;
    pid_t holder; /* It may release the lease at any moment, so a child is sure of no time. */
    cJSON *fence; /* once it holds a lock */
    int64_t won;
    kh_watcher *watcher; /* of the lock's key */
    void (*on_lost)(void *);
    void *arg;
};

cJSON *khi_with_lease(cJSON *request, const kh_lease *lease) { return khi_with_signed(request, "lease", lease->id); }

/* A restore can bring back the key of a hold that is over, so that hold gives a token which no key has. */
cJSON *khi_with_fence(cJSON *request, const kh_lease *lock) {
    if (lock->fence && kh_remaining_ms(lock) == 0) {
        cJSON *key = khi_with_key_of(cJSON_CreateObject(), "key", lock->fence);
        return khi_with(request, "fence", khi_with_text(key, "token", "1"));
    }
    return lock->fence ? khi_with(request, "fence", cJSON_Duplicate(lock->fence, true)) : request;
}

uint64_t kh_lock_token(const kh_lease *lock) { return khi_number(lock->fence, "token"); }

/* Replicas start their timers after a renewal has set out. This allows for their clocks running 5% fast. */
int64_t kh_remaining_ms(const kh_lease *lease) {
    if (lease->lost || lease->holder != getpid())
        return 0;
    return khi_max(lease->renewed + lease->ttl - lease->ttl / 20 - khi_now(), 0);
}

void kh_on_lost(kh_lease *lease, void (*on_lost)(void *), void *arg) {
    lease->on_lost = on_lost;
    lease->arg = arg;
}

static void stop_renewing(kh_lease *lease) {
    khi_clear(&lease->task.call);
    khi_clear(&lease->second);
}

static void start_renewal(kh_lease *lease, struct call *call) {
    cJSON *request = khi_with_fence(khi_with_lease(cJSON_CreateObject(), lease), lease);
    khi_start(call, lease->task.client, "lease/renew", request, HARMLESS, kh_remaining_ms(lease));
}

static void on_key(void *arg, const kh_change *change) {
    kh_lease *lease = arg;
    lease->lost |= !change->error && (change->count == 0 || !change->entries[change->count - 1].value);
}

static void stop_watching(kh_lease *lease) {
    lease->task.client->watched_locks -= lease->watcher != NULL;
    kh_unwatch(lease->watcher);
    lease->watcher = NULL;
}

/* If the watch fails, the next renewal still finds the key gone. */
static void watch_key(kh_lease *lease) {
    kh_client *client = lease->task.client;
    bool due = lease->fence && !lease->watcher && khi_now() - lease->won >= WATCH_AFTER_MS;
    if (kh_remaining_ms(lease) == 0) {
        stop_watching(lease);
    } else if (due && client->watched_locks < MAX_WATCHED) {
        size_t size;
        char *key = khi_bytes(lease->fence, "key", &size);
        if (key)
            lease->watcher = kh_watch(client, key, &(kh_watch_options){.on_change = on_key, .arg = lease});
        client->watched_locks += lease->watcher != NULL;
        free(key);
    }
}

static void renew(struct task *task) {
    kh_lease *lease = (kh_lease *)task;
    struct call *first = &task->call, *second = &lease->second;
    if (lease->holder != getpid())
        stop_renewing(lease);
    const struct call *ended = first->state == ENDED ? first : second->state == ENDED ? second : NULL;
    if (ended) {
        lease->lost = ended->outcome.status != KH_OK || kh_remaining_ms(lease) == 0;
        lease->renewed = ended->attempt.began;
        stop_renewing(lease);
    }
    if (first->state == IDLE && kh_remaining_ms(lease) > 0 && khi_now() >= lease->renewed + lease->ttl / 3) {
        start_renewal(lease, first);
        first->stays = true;
    }
    if (first->overdue && second->state == IDLE) {
        start_renewal(lease, second);
        second->yields = true;
    }
    watch_key(lease);
}

static void report_loss(struct task *task) {
    kh_lease *lease = (kh_lease *)task;
    void (*on_lost)(void *) = lease->on_lost;
    if (on_lost && kh_remaining_ms(lease) == 0) {
        lease->on_lost = NULL;
        on_lost(lease->arg);
    }
}

static void clear(struct task *task) {
    kh_lease *lease = (kh_lease *)task;
    khi_clear(&lease->second);
    cJSON_Delete(lease->fence);
}

kh_status kh_lease_keep(kh_client *client, int ttl_seconds, kh_lease **granted) {
    struct call call;
    cJSON *request = khi_with_signed(cJSON_CreateObject(), "ttl", ttl_seconds);
    khi_start(&call, client, "lease/grant", request, HARMLESS, client->timeout);
    kh_status status = khi_await(&call);
    kh_lease *lease = *granted = status == KH_OK ? khi_new_task(client, sizeof *lease) : NULL;
    if (lease) {
        lease->task.work = renew;
        lease->task.report = report_loss;
        lease->task.clear = clear;
        lease->holder = getpid();
        lease->id = strtoll(khi_text(call.reply, "lease"), NULL, 10);
        lease->ttl = (int64_t)(khi_number(call.reply, "ttl") * 1000);
        lease->renewed = call.attempt.began;
    } else if (status == KH_OK) {
        status = khi_fail(&client->last, KH_UNAVAILABLE, "", "out of memory");
    }
    khi_clear(&call);
    return status;
}

void kh_release(kh_lease *lease) {
    if (!lease)
        return;
    lease->task.closed = true;
    stop_watching(lease);
    if (lease->holder != getpid())
        return;
    kh_client *client = lease->task.client;
    struct outcome last = client->last;
    struct call call;
    cJSON *request = khi_with_lease(cJSON_CreateObject(), lease);
    khi_start(&call, client, "lease/revoke", request, HARMLESS, khi_min(lease->ttl, client->timeout));
    khi_await(&call);
    khi_clear(&call);
    client->last = last;
}

/* Joins a lock's queue, or takes up the lease's place in it, and waits there for a while. */
static kh_status contend(kh_lease *lease, const cJSON *claim, int64_t wait_ms) {
    kh_client *client = lease->task.client;
    struct call call;
    cJSON *request = khi_with_lease(cJSON_Duplicate(claim, true), lease);
    khi_start(&call, client, "lock", khi_with_signed(request, "wait_ms", wait_ms), HARMLESS, client->timeout + wait_ms);
    kh_status status = khi_await(&call);
    if (status == KH_OK && khi_flag(call.reply, "held")) {
        cJSON *fence = khi_with_key_of(cJSON_CreateObject(), "key", call.reply);
        lease->fence = khi_with_text(fence, "token", khi_text(call.reply, "token"));
        /* A renewal without the fence does not show that the lock's key is still there. */
        lease->renewed = khi_min(lease->renewed, call.attempt.began);
        lease->won = khi_now();
        stop_renewing(lease);
    }
    khi_clear(&call);
    if (status == KH_OK && kh_remaining_ms(lease) == 0)
        return khi_fail(&client->last, KH_UNAVAILABLE, "", "the lease lapsed while it waited for the lock");
    return status;
}

kh_status kh_lock(kh_client *client, const char *name, int ttl_seconds, int64_t wait_ms, kh_lease **lock) {
    return kh_lock_with_value(client, name, NULL, 0, ttl_seconds, wait_ms, lock);
}

kh_status kh_lock_with_value(kh_client *client, const char *name, const void *value, size_t size, int ttl_seconds,
                             int64_t wait_ms, kh_lease **lock) {
    *lock = NULL;
    if (size > MAX_VALUE)
        return khi_fail(&client->last, KH_REFUSED, "too_large", "too_large: the value has over 2 MiB");
    cJSON *claim = khi_with_text(cJSON_CreateObject(), "name", name);
    if (size > 0)
        claim = khi_with_value(claim, value, size);
    kh_lease *lease;
    kh_status status = kh_lease_keep(client, ttl_seconds, &lease);
    for (int64_t began = khi_now(); status == KH_OK && !lease->fence;) {
        int64_t left = khi_max(khi_max(wait_ms, 0) - (khi_now() - began), 0);
        status = contend(lease, claim, khi_min(left, LOCK_POLL_MS));
        if (status == KH_OK && !lease->fence && khi_now() - began >= wait_ms)
            status = khi_fail(&client->last, KH_REFUSED, "locked", "locked: the lock is held by another");
    }
    cJSON_Delete(claim);
    if (status != KH_OK)
        kh_release(lease);
    *lock = status == KH_OK ? lease : NULL;
    return status;
}
