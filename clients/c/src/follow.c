/* The value always comes from a read, and the watch only says when to read. A watch's news may have waited in a buffer
 * for any time, whereas a read's answer was current at some moment after it was asked for. */
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#include <zlib.h>

#include "internal.h"

enum {
    DEFAULT_REFRESH_MS = 10000,
    SAVE_EVERY_MS = 600000, /* for a value that has not changed, to spare flash memory */
    REST_MS = 1000,         /* between any two saves, since each holds up the whole program */
    MAX_FILE = 4 << 20,
    HEAD_SIZE = 96,
};

struct sighting {
    kh_entry entry;
    kh_stamp stamp; /* zero if there has been none */
    int64_t wall_time, steady_time;
    bool undated; /* It is from a file whose time is ahead of the clock. */
};

struct kh_follower {
    struct task task; /* Its call is the read. */
    kh_follow_options options;
    char *key, *file;
    kh_watcher *watcher;
    struct sighting seen;
    bool told, unsaved;
    int64_t read_at, save_at, rest_until;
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

/* ---- The file, which is "CRC EPOCH INDEX UNIX_SECONDS FOUND\nVALUE" in every language's client ---- */

static void write_head(char head[HEAD_SIZE], const char *key, const struct sighting *seen) {
    char fields[HEAD_SIZE - 9];
    snprintf(fields, sizeof fields, "%" PRIu64 " %" PRIu64 " %" PRId64 " %d\n", seen->stamp.epoch, seen->stamp.index,
             seen->wall_time / 1000, seen->entry.value != NULL);
    uLong crc = crc32_z(crc32_z(0, (const Bytef *)key, strlen(key)), (const Bytef *)fields, strlen(fields));
    if (seen->entry.value)
        crc = crc32_z(crc, (const Bytef *)seen->entry.value, seen->entry.size);
    snprintf(head, HEAD_SIZE, "%08x %s", (unsigned)crc, fields);
}

static bool save(const kh_follower *follower) {
    const kh_entry *entry = &follower->seen.entry;
    char head[HEAD_SIZE], draft[PATH_MAX + sizeof ".new2147483647"];
    write_head(head, follower->key, &follower->seen);
    snprintf(draft, sizeof draft, "%s.new%d", follower->file, (int)getpid()); /* Parent and child may save at once. */
    int descriptor = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (descriptor < 0)
        return false;
    errno = ENOSPC; /* which is what a short write means */
    bool ok = write(descriptor, head, strlen(head)) == (ssize_t)strlen(head) &&
              (!entry->value || write(descriptor, entry->value, entry->size) == (ssize_t)entry->size) &&
              fsync(descriptor) == 0;
    if (close(descriptor) == 0 && ok && rename(draft, follower->file) == 0)
        return true;
    int cause = errno;
    unlink(draft);
    errno = cause;
    return false;
}

static bool read_sighting(FILE *file, const char *key, struct sighting *seen) {
    char head[HEAD_SIZE], expected[HEAD_SIZE];
    int found;
    struct stat about;
    if (fstat(fileno(file), &about) != 0 || about.st_size > MAX_FILE || !fgets(head, sizeof head, file) ||
        sscanf(head, "%*8x %" SCNu64 " %" SCNu64 " %12" SCNd64 " %1d", &seen->stamp.epoch, &seen->stamp.index,
               &seen->wall_time, &found) != 4)
        return false;
    seen->wall_time *= 1000;
    if (found && (seen->entry.value = calloc((size_t)about.st_size + 1, 1)))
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
    if (change->error) { /* The reads meet the same refusal, and tell of it. */
        kh_unwatch(follower->watcher);
        follower->watcher = NULL;
    } else {
        follower->read_at = 0;
    }
}

static void take_read(kh_follower *follower, const struct call *call) {
    int64_t sent = call->attempt.began;
    struct sighting seen = {.stamp = khi_stamp(call->reply), .steady_time = sent, .wall_time = wall_time()};
    seen.wall_time -= khi_now() - sent;
    if (call->outcome.status != KH_OK || (khi_flag(call->reply, "found") && !khi_entry(call->reply, &seen.entry))) {
        complain(follower, follower->key, call->outcome.status != KH_OK ? call->outcome.message : "out of memory");
        return;
    }
    kh_entry *old = &follower->seen.entry;
    bool same = follower->told && old->modified == seen.entry.modified && old->size == seen.entry.size &&
                (old->size == 0 || !memcmp(old->value, seen.entry.value, old->size));
    kh_entry_free(old);
    follower->seen = seen;
    follower->told = true;
    if (!same) {
        follower->save_at = 0;
        if (follower->options.on_change)
            follower->options.on_change(follower->options.arg, &seen.entry);
    }
    follower->unsaved = follower->file && sent >= follower->save_at;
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

static void follow(struct task *task) {
    kh_follower *follower = (kh_follower *)task;
    kh_client *client = task->client;
    if (task->call.state == ENDED) {
        take_read(follower, &task->call);
        if (task->call.outcome.status == KH_UNAVAILABLE)
            follower->read_at = 0;
        khi_clear(&task->call);
    }
    save_if_due(follower);
    if (task->closed || task->call.state != IDLE || khi_now() < follower->read_at)
        return;
    follower->read_at = khi_now() + follower->options.refresh_ms;
    cJSON *request = khi_with_text(cJSON_CreateObject(), "key", follower->key);
    khi_start(&task->call, client, "get", request, HARMLESS, client->timeout);
    if (!follower->watcher)
        follower->watcher = kh_watch(client, follower->key, &(kh_watch_options){.on_change = on_news, .arg = follower});
}

static void clear(struct task *task) {
    kh_follower *follower = (kh_follower *)task;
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
    if (!(follower->key = strdup(key)) || (file && !(follower->file = strdup(file)))) {
        kh_unfollow(follower);
        return NULL;
    }
    if (file)
        load(follower);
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
    *known = (kh_known){seen->entry.value, seen->entry.size, seen->stamp, seen->undated ? KH_FOREVER : age};
    return seen->stamp.epoch != 0;
}
