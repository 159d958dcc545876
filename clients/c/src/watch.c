#include <stdlib.h>
#include <string.h>
#include <zlib.h>

#include "internal.h"

struct kh_watcher {
    struct task task; /* Its call is the stream, whose request always says where to go on. */
    kh_watch_options options;
    kh_entry *entries; /* of a change whose last line has not come */
    size_t count;
};

static void drop_entries(struct task *task) {
    kh_watcher *watcher = (kh_watcher *)task;
    while (watcher->count > 0)
        kh_entry_free(&watcher->entries[--watcher->count]);
    free(watcher->entries);
    watcher->entries = NULL;
}

static bool gather_entries(kh_watcher *watcher, const cJSON *items) {
    size_t room = watcher->count + (size_t)cJSON_GetArraySize(items) + 1;
    kh_entry *grown = realloc(watcher->entries, room * sizeof *grown);
    if (!grown)
        return false;
    watcher->entries = grown;
    const cJSON *item;
    cJSON_ArrayForEach(item, items) {
        if (!khi_entry(item, &grown[watcher->count++]))
            return false;
    }
    return true;
}

static void go_on_after(kh_watcher *watcher, kh_stamp stamp) {
    watcher->options.after = stamp;
    watcher->task.call.request = khi_with_stamp(watcher->task.call.request, "after", stamp);
}

/* Returns false if the stream is of no more use. */
static bool take_line(kh_watcher *watcher, const cJSON *line) {
    struct attempt *attempt = &watcher->task.call.attempt;
    if (khi_number(line, "n") != ++attempt->lines)
        return false;
    if (attempt->lines == 1)
        drop_entries(&watcher->task);
    if (khi_is(line, "type", "error")) {
        if (khi_is(line, "error", "compacted") || khi_is(line, "error", "epoch"))
            go_on_after(watcher, (kh_stamp){0});
        return false; /* If any other error is for good, the next replica will refuse the watch. */
    }
    kh_change change = {.stamp = khi_stamp(line), .snapshot = khi_is(line, "type", "state")};
    if ((change.snapshot && khi_before(change.stamp, attempt->seen)) || khi_is_succeeded(watcher->task.client, line))
        return false;
    if (!gather_entries(watcher, khi_field(line, change.snapshot ? "entries" : "events")))
        return false;
    khi_answered(&watcher->task.call, -1);
    khi_heard_from(&watcher->task.call, line);
    attempt->current |= khi_is(line, "type", "heartbeat");
    attempt->quiet_lines += watcher->count == 0;
    if (khi_flag(line, "more"))
        return true;

    if (khi_before(watcher->options.after, change.stamp))
        go_on_after(watcher, change.stamp);
    khi_observe(watcher->task.client, change.stamp, khi_text(line, "seal"));
    change.entries = watcher->entries;
    change.count = watcher->count;
    if (change.snapshot || change.count > 0)
        watcher->options.on_change(watcher->options.arg, &change);
    drop_entries(&watcher->task);
    return true;
}

/* Returns NULL for a line that fails its checksum. */
static cJSON *parse_line(const char *text, size_t size) {
    char head[sizeof "{\"crc\":\"01234567\","];
    const size_t length = sizeof head - 1;
    if (size < length)
        return NULL;
    snprintf(head, sizeof head, "{\"crc\":\"%08x\",",
             (unsigned)crc32_z(0, (const Bytef *)text + length, size - length));
    return memcmp(head, text, length) ? NULL : cJSON_ParseWithLength(text, size);
}

/* A callback that waits for the group lets more lines arrive, so a watch must give way to the other tasks. */
enum { LONGEST_REPORT_MS = 20 };

static void report_changes(struct task *task) {
    kh_watcher *watcher = (kh_watcher *)task;
    struct attempt *attempt = &task->call.attempt;
    int64_t until = khi_now() + LONGEST_REPORT_MS;
    /* A callback that waits for the group may move the buffer, or begin another attempt. */
    while (!task->closed && attempt->status == 200) {
        const char *text = attempt->received + attempt->taken;
        const char *end = memchr(text, '\n', attempt->size - attempt->taken);
        if (!end)
            break;
        if (khi_now() > until) {
            task->client->unreported = true;
            return;
        }
        attempt->taken += (size_t)(end - text) + 1;
        cJSON *line = parse_line(text, (size_t)(end - text));
        if (!take_line(watcher, line))
            khi_retry(&task->call, "the stream cannot go on");
        cJSON_Delete(line);
    }
    if (!task->closed && task->call.state == ENDED) {
        watcher->options.on_change(watcher->options.arg, &(kh_change){.error = task->call.outcome.message});
        khi_clear(&task->call);
    }
}

kh_watcher *kh_watch(kh_client *client, const char *key, const kh_watch_options *options) {
    kh_watcher *watcher = khi_new_task(client, sizeof *watcher);
    if (!watcher)
        return NULL;
    watcher->task.report = report_changes;
    watcher->task.clear = drop_entries;
    watcher->options = *options;
    cJSON *request = khi_with_text(cJSON_CreateObject(), options->prefix ? "prefix" : "key", key);
    request = khi_with_signed(request, "heartbeat_ms", client->heartbeat);
    khi_start(&watcher->task.call, client, "watch", khi_with_stamp(request, "after", options->after), STREAM, 0);
    return watcher;
}

void kh_unwatch(kh_watcher *watcher) {
    if (watcher)
        watcher->task.closed = true;
}
