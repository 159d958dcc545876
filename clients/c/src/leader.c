/* Who holds a lock. The answer always comes from a read, and a watch of the lock's queue only says when to read. */
#include <stdlib.h>
#include <string.h>

#include "internal.h"

enum { ASK_AGAIN_MS = 500 };

struct kh_observer {
    struct task task; /* Its call is the read. */
    void (*on_leader)(void *, const kh_leader *, const char *);
    void *arg;
    char *name;
    kh_watcher *watcher; /* NULL once it has ended */
    kh_leader leader;
    bool told;
    int64_t read_at;
};

static cJSON *request_for(const char *name) { return khi_with_text(cJSON_CreateObject(), "name", name); }

/* Fails if memory runs out. */
static bool take_leader(const cJSON *reply, kh_leader *leader) {
    *leader = (kh_leader){.token = khi_number(reply, "token")};
    return !khi_flag(reply, "found") || (leader->value = khi_bytes(reply, "value", &leader->size));
}

kh_status kh_get_leader(kh_client *client, const char *name, kh_leader *leader) {
    cJSON *reply;
    kh_status status = khi_ask(client, "leader", request_for(name), HARMLESS, &reply);
    if (!take_leader(reply, leader))
        status = khi_fail(&client->last, KH_UNAVAILABLE, "", "out of memory");
    cJSON_Delete(reply);
    return status;
}

void kh_leader_free(kh_leader *leader) {
    free(leader->value);
    *leader = (kh_leader){0};
}

static void end(kh_observer *observer, const char *error) {
    kh_unwatch(observer->watcher);
    observer->watcher = NULL;
    observer->on_leader(observer->arg, NULL, error);
}

static void on_news(void *arg, const kh_change *change) {
    kh_observer *observer = arg;
    observer->read_at = 0;
    if (change->error)
        end(observer, change->error);
}

static void take_reply(kh_observer *observer, const struct call *call) {
    kh_leader now, *old = &observer->leader;
    bool read = call->outcome.status == KH_OK && take_leader(call->reply, &now);
    if (!read || khi_flag(call->reply, "settling"))
        observer->read_at = khi_min(observer->read_at, khi_now() + ASK_AGAIN_MS);
    if (call->outcome.status == KH_REFUSED)
        end(observer, call->outcome.message);
    if (!read)
        return;
    bool same = observer->told && now.token == old->token && now.size == old->size &&
                (now.size == 0 || !memcmp(now.value, old->value, now.size));
    kh_leader_free(old);
    *old = now;
    observer->told = true;
    if (!same)
        observer->on_leader(observer->arg, old, NULL);
}

static void observe(struct task *task) {
    kh_observer *observer = (kh_observer *)task;
    if (task->call.state == ENDED && observer->watcher)
        take_reply(observer, &task->call);
    if (task->call.state == ENDED)
        khi_clear(&task->call);
    if (task->closed || !observer->watcher || task->call.state != IDLE || khi_now() < observer->read_at)
        return;
    observer->read_at = KH_FOREVER;
    khi_start(&task->call, task->client, "leader", request_for(observer->name), HARMLESS, task->client->timeout);
}

static void clear(struct task *task) {
    kh_observer *observer = (kh_observer *)task;
    kh_leader_free(&observer->leader);
    free(observer->name);
}

kh_observer *kh_watch_leader(kh_client *client, const char *name,
                             void (*on_leader)(void *, const kh_leader *, const char *), void *arg) {
    kh_observer *observer = khi_new_task(client, sizeof *observer);
    if (!observer)
        return NULL;
    observer->task.report = observe;
    observer->task.clear = clear;
    observer->on_leader = on_leader;
    observer->arg = arg;
    observer->read_at = KH_FOREVER; /* until the watch's snapshot */
    size_t length = strlen(name);
    if ((observer->name = malloc(length + 2))) {
        sprintf(observer->name, "%s/", name);
        kh_watch_options options = {.on_change = on_news, .arg = observer, .prefix = true};
        observer->watcher = kh_watch(client, observer->name, &options);
        observer->name[length] = '\0';
    }
    observer->task.closed = !observer->watcher;
    return observer->watcher ? observer : NULL;
}

void kh_unwatch_leader(kh_observer *observer) {
    if (observer) {
        kh_unwatch(observer->watcher);
        observer->task.closed = true;
    }
}
