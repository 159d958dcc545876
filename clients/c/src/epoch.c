#include <stdlib.h>
#include <string.h>

#include "internal.h"

struct announcer {
    struct task task; /* Its call asks for the epochs since `before`. */
    kh_stamp before;
    int64_t due;
    void (*on_epoch)(void *, const kh_epoch_change *);
    void *arg;
};

static void announce(struct task *task) {
    struct announcer *announcer = (struct announcer *)task;
    kh_client *client = task->client;
    struct call *call = &task->call;
    if (call->state == ENDED) {
        if (call->outcome.status == KH_OK) {
            kh_epoch_change change = {announcer->before, khi_stamp(call->reply), khi_field(call->reply, "epochs")};
            announcer->before = (kh_stamp){0};
            if (client->untold.epoch < change.after.epoch) /* This tells of the epochs that opened meanwhile, too. */
                client->untold = client->stamp.epoch > change.after.epoch ? change.after : (kh_stamp){0};
            announcer->on_epoch(announcer->arg, &change);
        } else {
            announcer->due = khi_now() + 1000;
        }
        khi_clear(call);
    }
    if (announcer->before.epoch == 0) {
        announcer->before = client->untold;
        client->untold = (kh_stamp){0};
    }
    if (call->state == IDLE && announcer->before.epoch != 0 && khi_now() >= announcer->due) {
        cJSON *request = khi_with_number(cJSON_CreateObject(), "after", announcer->before.epoch);
        khi_start(call, client, "epochs", request, HARMLESS, client->timeout);
    }
}

bool khi_announce_epochs(kh_client *client, const kh_config *config) {
    struct announcer *announcer = khi_new_task(client, sizeof *announcer);
    if (!announcer)
        return false;
    announcer->task.report = announce;
    announcer->on_epoch = config->on_epoch;
    announcer->arg = config->arg;
    return true;
}

/* A bound may have a NUL within it, and a key has none. */
static bool below(const char *key, const char *bound, size_t size) {
    int order = strcmp(key, bound);
    return order < 0 || (order == 0 && strlen(key) < size);
}

static bool in_lost_span(const cJSON *epoch, const char *key) {
    bool found = false;
    const cJSON *spans = khi_field(epoch, "lost_keys"), *span;
    cJSON_ArrayForEach(span, spans) {
        size_t start_size, end_size;
        char *start = khi_bytes(span, "start", &start_size), *end = khi_bytes(span, "end", &end_size);
        found |= !start || !end || (!below(key, start, start_size) && (end_size == 0 || below(key, end, end_size)));
        free(start);
        free(end);
    }
    return found;
}

bool kh_may_have_lost(const kh_epoch_change *change, const char *key, kh_stamp written) {
    if (written.epoch >= change->after.epoch)
        return false;
    if (written.epoch < change->before.epoch)
        return true; /* The records begin after it. */
    uint64_t reached = change->before.epoch;
    const cJSON *epochs = change->records, *epoch;
    cJSON_ArrayForEach(epoch, epochs) {
        kh_stamp kept = {khi_number(epoch, "previous_epoch"), khi_number(epoch, "previous_index")};
        if (kept.epoch != reached)
            return true; /* A record is lost, and anything may have gone with it. */
        reached = khi_number(epoch, "epoch");
        bool later = kept.epoch < written.epoch || kept.index < written.index;
        if (written.epoch < reached && (later || in_lost_span(epoch, key)))
            return true;
    }
    return reached != change->after.epoch;
}
