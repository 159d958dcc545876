/* The value always comes from a read, and the watch only says when to read. A watch's news may have waited in a buffer
 * for any time, whereas a read's answer was current at some moment after it was asked for. */
#include <errno.h>
#include <inttypes.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <zlib.h>

#include "internal.h"

enum {
    DEFAULT_REFRESH_MS = 10000,
    SAVE_EVERY_MS = 600000, /* for a value that has not changed, to spare flash memory */
    REST_MS = 1000,         /* between any two saves, since each holds up the whole program */
    WATCH_AGAIN_MS = 10000, /* after a refusal */
    DOUBLINGS = 3,          /* of the time between reads that fail, from a second */
    MAX_FILE = 4 << 20,
    HEAD_SIZE = 96,
};

struct sighting {
    kh_entry entry;
    kh_stamp stamp; /* zero if there has been none */
    int64_t wall_time, steady_time;
    bool undated; /* It is from a file whose time is ahead of the clock. */
    bool lost;
};

struct kh_follower {
    struct task task;   /* Its call is the read, and then perhaps one for the epochs. */
    struct call second; /* goes round the replicas while the read is overdue */
    kh_follow_options options;
    char *key, *file;
    kh_watcher *watcher;
    struct sighting seen;
    struct sighting missing; /* from a read that found no key, while the call asks for the epochs */
    kh_stamp deleted;        /* the latest deletion that the watch has shown */
    kh_stamp watch_after;
    uint64_t lost_in; /* the latest epoch in which the key was found lost */
    bool told, unsaved;
    int64_t began, read_at, save_at, rest_until;
    int64_t failures; /* of the latest reads */
};

static int64_t wall_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void complain(const kh_follower *follower, const char *about, const char *trouble) {
    char message[2 * KH_ERROR_SIZE];
    snprintf(message, sizeof message, "%s: %s", about, trouble);
    if (!follower->options.on_error)
        fprintf(stderr, "keelhaul: %s\n", message);
    else if (!follower->task.closed)
        follower->options.on_error(follower->options.arg, message);
}

/* ---- The file, which is "CRC EPOCH INDEX UNIX_SECONDS STATE\nVALUE" in every language's client ---- */

enum { NO_KEY, VALUE, LOST_VALUE };

static void write_head(char head[HEAD_SIZE], const char *key, const struct sighting *seen) {
    char fields[HEAD_SIZE - 9];
    snprintf(fields, sizeof fields, "%" PRIu64 " %" PRIu64 " %" PRId64 " %d\n", seen->stamp.epoch, seen->stamp.index,
             seen->wall_time / 1000,
             !seen->entry.value ? NO_KEY
             : seen->lost       ? LOST_VALUE
                                : VALUE);
    uLong crc = crc32_z(crc32_z(0, (const Bytef *)key, strlen(key)), (const Bytef *)fields, strlen(fields));
    if (seen->entry.value)
        crc = crc32_z(crc, (const Bytef *)seen->entry.value, seen->entry.size);
    snprintf(head, HEAD_SIZE, "%08x %s", (unsigned)crc, fields);
}

static bool save(const kh_follower *follower) {
    const kh_entry *entry = &follower->seen.entry;
    char head[HEAD_SIZE];
    write_head(head, follower->key, &follower->seen);
    return khi_replace_file(follower->file, head, entry->value, entry->size);
}

static bool read_sighting(FILE *file, const char *key, struct sighting *seen) {
    char head[HEAD_SIZE], expected[HEAD_SIZE];
    int state;
    struct stat about;
    if (fstat(fileno(file), &about) != 0 || about.st_size > MAX_FILE || !fgets(head, sizeof head, file) ||
        sscanf(head, "%*8x %" SCNu64 " %" SCNu64 " %12" SCNd64 " %1d", &seen->stamp.epoch, &seen->stamp.index,
               &seen->wall_time, &state) != 4)
        return false;
    seen->wall_time *= 1000;
    seen->lost = state == LOST_VALUE;
    if (state != NO_KEY && (seen->entry.value = calloc((size_t)about.st_size + 1, 1)))
        seen->entry.size = fread(seen->entry.value, 1, (size_t)about.st_size, file);
    write_head(expected, key, seen);
    return !strcmp(head, expected);
}

static void load(kh_follower *follower) {
    FILE *file = fopen(follower->file, "rb");
    if (!file) {
        if (errno != ENOENT)
            complain(follower, follower->file, strerror(errno));
        return;
    }
    struct sighting seen = {0};
    if (read_sighting(file, follower->key, &seen)) {
        int64_t age = wall_time() - seen.wall_time;
        seen.steady_time = khi_now() - age;
        seen.undated = age < 0;
        follower->seen = seen;
    } else {
        kh_entry_free(&seen.entry);
        complain(follower, follower->file, "it is damaged, or another key's");
    }
    fclose(file);
}

/* ---- Following ---- */

static void on_news(void *arg, const kh_change *change) {
    kh_follower *follower = arg;
    if (change->error) {
        follower->read_at = khi_min(follower->read_at, khi_now() + WATCH_AGAIN_MS);
        kh_unwatch(follower->watcher);
        follower->watcher = NULL;
        complain(follower, follower->key, change->error);
    } else {
        follower->read_at = 0;
        if (change->count > 0 && !change->entries[change->count - 1].value)
            follower->deleted = change->stamp;
    }
}

static void take_sighting(kh_follower *follower, struct sighting seen) {
    kh_entry *old = &follower->seen.entry;
    bool same = follower->told && old->modified == seen.entry.modified && old->size == seen.entry.size &&
                (old->size == 0 || !memcmp(old->value, seen.entry.value, old->size));
    if (!same || follower->seen.lost)
        follower->save_at = 0;
    kh_entry_free(old);
    follower->seen = seen;
    follower->told = true;
    if (!same && follower->options.on_change)
        follower->options.on_change(follower->options.arg, &seen.entry);
    follower->unsaved = follower->file && seen.steady_time >= follower->save_at;
}

static bool was_deleted(const kh_follower *follower, kh_stamp missing) {
    return khi_before(follower->seen.stamp, follower->deleted) || follower->deleted.epoch == missing.epoch;
}

static bool is_in_doubt(const kh_follower *follower, kh_stamp missing) {
    return follower->seen.lost || khi_before(missing, follower->seen.stamp);
}

/* Returns whether the key is missing, and only the epochs can tell why. */
static bool take_read(kh_follower *follower, const struct call *call) {
    int64_t sent = call->attempt.began;
    const struct sighting *old = &follower->seen;
    struct sighting seen = {.stamp = khi_stamp(call->reply), .steady_time = sent, .wall_time = wall_time()};
    seen.wall_time -= khi_now() - sent;
    if (khi_flag(call->reply, "found") && !khi_entry(call->reply, &seen.entry)) {
        complain(follower, follower->key, "out of memory");
        return false;
    }
    bool same_history = !is_in_doubt(follower, seen.stamp) && seen.stamp.epoch == old->stamp.epoch;
    if (seen.entry.value || !old->entry.value || same_history || was_deleted(follower, seen.stamp)) {
        take_sighting(follower, seen);
        return false;
    }
    follower->missing = seen;
    return !old->lost || follower->lost_in != seen.stamp.epoch;
}

/* Keeps the value of a key that may have gone without a deletion, and has the watch look for one. */
static void take_epochs(kh_follower *follower, const cJSON *reply) {
    const cJSON *epochs = khi_field(reply, "epochs"), *epoch;
    kh_epoch_change change = {follower->seen.stamp, khi_stamp(reply), epochs};
    if (!is_in_doubt(follower, follower->missing.stamp) && !kh_may_have_lost(&change, follower->key, change.before)) {
        take_sighting(follower, follower->missing);
        return;
    }
    cJSON_ArrayForEach(epoch, epochs) {
        if (epoch == epochs->child || !khi_flag(epoch, "roll_call")) /* History goes back across no other. */
            follower->watch_after = khi_stamp(epoch);
    }
    kh_unwatch(follower->watcher);
    follower->watcher = NULL;
    follower->read_at = follower->save_at = 0;
    follower->lost_in = follower->missing.stamp.epoch;
    follower->seen.lost = true;
    follower->unsaved = follower->file != NULL;
    complain(follower, follower->key, "a new epoch may have lost it, so its last known value stays");
}

static void take_reply(kh_follower *follower, struct call *call) {
    kh_client *client = call->client;
    bool needs_epochs = false;
    if (call->outcome.status != KH_OK)
        complain(follower, follower->key, call->outcome.message);
    else if (!strcmp(call->name, "get"))
        needs_epochs = take_read(follower, call);
    else
        take_epochs(follower, call->reply);
    follower->failures = call->outcome.status == KH_UNAVAILABLE ? khi_min(follower->failures + 1, DOUBLINGS) : 0;
    if (follower->failures > 0) { /* A call that has used up its time has waited enough, unless that was short. */
        int64_t half = 500 << follower->failures;
        follower->read_at = khi_min(follower->read_at, follower->began + half + rand_r(&client->seed) % half);
    }
    khi_clear(&follower->task.call);
    khi_clear(&follower->second);
    if (needs_epochs) {
        cJSON *request = khi_with_number(cJSON_CreateObject(), "after", follower->seen.stamp.epoch);
        khi_start(&follower->task.call, client, "epochs", request, HARMLESS, client->timeout);
    }
}

static void save_if_due(kh_follower *follower) {
    if (!follower->unsaved || khi_now() < follower->rest_until)
        return;
    if (save(follower))
        follower->save_at = follower->seen.steady_time + SAVE_EVERY_MS;
    else
        complain(follower, follower->file, strerror(errno));
    follower->unsaved = false;
    follower->rest_until = khi_now() + REST_MS;
}

static void start_read(kh_follower *follower, struct call *call, int64_t timeout) {
    cJSON *request = khi_with_text(cJSON_CreateObject(), "key", follower->key);
    khi_start(call, follower->task.client, "get", request, HARMLESS, timeout);
}

static void read_elsewhere(struct task *task) {
    kh_follower *follower = (kh_follower *)task;
    if (task->call.state == RUNNING && task->call.overdue && follower->second.state == IDLE) {
        start_read(follower, &follower->second, task->call.deadline - khi_now());
        follower->second.yields = true;
    }
}

static void follow(struct task *task) {
    kh_follower *follower = (kh_follower *)task;
    kh_client *client = task->client;
    if (follower->second.state == ENDED && (task->call.state != ENDED || task->call.outcome.status != KH_OK))
        take_reply(follower, &follower->second);
    else if (task->call.state == ENDED)
        take_reply(follower, &task->call);
    save_if_due(follower);
    if (task->closed || task->call.state != IDLE || khi_now() < follower->read_at)
        return;
    follower->began = khi_now();
    follower->read_at = follower->began + follower->options.refresh_ms;
    start_read(follower, &task->call, client->timeout);
    task->call.stays = true;
    kh_watch_options options = {.on_change = on_news, .arg = follower, .after = follower->watch_after};
    if (!follower->watcher)
        follower->watcher = kh_watch(client, follower->key, &options);
}

static void clear(struct task *task) {
    kh_follower *follower = (kh_follower *)task;
    khi_clear(&follower->second);
    kh_entry_free(&follower->seen.entry);
    free(follower->key);
    free(follower->file);
}

kh_follower *kh_follow(kh_client *client, const char *key, const kh_follow_options *options) {
    kh_follower *follower = khi_new_task(client, sizeof *follower);
    if (!follower)
        return NULL;
    follower->task.clear = clear;
    if (options)
        follower->options = *options;
    if (follower->options.refresh_ms <= 0)
        follower->options.refresh_ms = DEFAULT_REFRESH_MS;
    const char *file = follower->options.file;
    if (!(follower->key = strdup(key)) || (file && !(follower->file = khi_absolute(file)))) {
        kh_unfollow(follower);
        return NULL;
    }
    if (file)
        load(follower);
    follower->task.work = read_elsewhere;
    follower->task.report = follow;
    return follower;
}

void kh_unfollow(kh_follower *follower) {
    if (follower) {
        kh_unwatch(follower->watcher);
        follower->task.closed = true;
    }
}

bool kh_last_known(const kh_follower *follower, kh_known *known) {
    const struct sighting *seen = &follower->seen;
    int64_t age = khi_max(khi_now() - seen->steady_time, wall_time() - seen->wall_time);
    *known = (kh_known){seen->entry.value, seen->entry.size, seen->stamp, seen->undated ? KH_FOREVER : age, seen->lost};
    return seen->stamp.epoch != 0;
}
