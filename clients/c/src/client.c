#include <limits.h>
#include <openssl/rand.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "internal.h"

/* Timers are looked at so often, which is a small share of the margin that the shortest lease has. */
enum { TICK_MS = 20, DEFAULT_TIMEOUT_MS = 10000, DEFAULT_HEARTBEAT_MS = 5000, LONGEST_HEARTBEAT_MS = 60000 };

int64_t khi_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* ---- The loop ---- */

void *khi_new_task(kh_client *client, size_t size) {
    struct task *task = calloc(1, size);
    if (task) {
        task->client = client;
        task->next = client->tasks;
        client->tasks = task;
    }
    return task;
}

static void free_task(struct task **link) {
    struct task *task = *link;
    *link = task->next;
    khi_clear(&task->call);
    if (task->clear)
        task->clear(task);
    free(task);
}

/* A callback that waits for the group comes here again, and then only the work goes on. */
static void turn(kh_client *client, int64_t wait_ms) {
    bool hurry = client->unreported && !client->reporting;
    khi_drive_calls(client, hurry ? 0 : (int)khi_max(khi_min(wait_ms, TICK_MS), 0));
    for (struct task *task = client->tasks; task; task = task->next)
        if (!task->closed && task->work)
            task->work(task);
    if (client->reporting)
        return;
    client->reporting = true;
    client->unreported = false;
    for (struct task *task = client->tasks; task; task = task->next)
        if (!task->closed && task->report)
            task->report(task);
    client->reporting = false;
    for (struct task **link = &client->tasks; *link;) {
        if ((*link)->closed)
            free_task(link);
        else
            link = &(*link)->next;
    }
}

void kh_poll(kh_client *client, int64_t ms) {
    int64_t began = khi_now(), left = ms;
    do {
        turn(client, left);
        left = khi_max(ms, 0) - (khi_now() - began);
    } while (left > 0);
}

kh_status khi_await(struct call *call) {
    while (call->state == RUNNING)
        turn(call->client, TICK_MS);
    call->client->last = call->outcome;
    return call->outcome.status;
}

static size_t text_in(const cJSON *item) {
    size_t size = cJSON_IsString(item) ? strlen(item->valuestring) : 0;
    for (const cJSON *field = item ? item->child : NULL; field; field = field->next)
        size += text_in(field);
    return size;
}

/* Silence after such a request may be that of a thin link. So a small one first finds a replica that answers. */
static bool is_large(const cJSON *request) { return text_in(request) > 64 << 10; }

kh_status khi_ask(kh_client *client, const char *name, cJSON *request, enum kind kind, cJSON **reply) {
    struct call call;
    int64_t deadline = khi_now() + client->timeout;
    *reply = NULL;
    if (kind == NUMBERED_WRITE && client->endpoints > 1 && is_large(request)) {
        cJSON *small = khi_with_signed(cJSON_CreateObject(), "after", INT64_MAX), *answer;
        kh_status found = khi_ask(client, "epochs", small, HARMLESS, &answer);
        cJSON_Delete(answer);
        if (found != KH_OK) {
            cJSON_Delete(request);
            return found;
        }
    }
    khi_start(&call, client, name, request, kind, deadline - khi_now());
    kh_status status = khi_await(&call);
    if (status == KH_OK) {
        *reply = call.reply;
        call.reply = NULL;
    }
    khi_clear(&call);
    return status;
}

const char *kh_error(const kh_client *client) { return client->last.message; }

const char *kh_refusal(const kh_client *client) { return client->last.refusal; }

kh_stamp kh_newest_stamp(const kh_client *client) { return client->stamp; }

/* ---- Opening and closing. What fails without a word in `error` has run out of memory. ---- */

const char *khi_setting(const char *given, const char *variable) { return given ? given : getenv(variable); }

char *khi_absolute(const char *path) {
    char folder[PATH_MAX];
    if (*path == '/' || !getcwd(folder, sizeof folder))
        return strdup(path);
    char *whole = malloc(strlen(folder) + strlen(path) + sizeof "/");
    if (whole)
        sprintf(whole, "%s/%s", folder, path);
    return whole;
}

static bool configure(kh_client *client, const kh_config *config, char *error) {
    client->timeout = config->timeout_ms > 0 ? config->timeout_ms : DEFAULT_TIMEOUT_MS;
    client->last_wait = client->quickest_connect = client->quickest_handshake = KH_FOREVER;
    client->heartbeat = config->heartbeat_ms ? config->heartbeat_ms : DEFAULT_HEARTBEAT_MS;
    if (client->heartbeat < BEAT_MS || client->heartbeat > LONGEST_HEARTBEAT_MS) {
        snprintf(error, KH_ERROR_SIZE, "heartbeat_ms must be from 500 to 60,000");
        return false;
    }
    if (!khi_take_files(client, config, error) ||
        !khi_take_endpoints(client, khi_setting(config->endpoints, "KEELHAUL_ENDPOINTS"), error) ||
        !khi_take_group(client, khi_setting(config->group, "KEELHAUL_GROUP"), error))
        return false;
    /* Controllers that boot together must not all choose one replica. */
    RAND_bytes((unsigned char *)&client->seed, sizeof client->seed);
    client->home = client->seed % client->endpoints;
    /* The file holds one client's addresses. If there is a variable for the endpoints too, it is that client's. */
    const char *listed = getenv("KEELHAUL_ENDPOINTS");
    bool second = config->endpoints && listed && *listed;
    const char *file = second ? config->members_file : khi_setting(config->members_file, "KEELHAUL_MEMBERS_FILE");
    return khi_open_roster(client, file, !config->only_endpoints) &&
           (!config->producer || (client->producer = strdup(config->producer))) &&
           (!config->on_epoch || khi_announce_epochs(client, config)) && khi_open_transfers(client);
}

kh_client *kh_open(const kh_config *config, char error[KH_ERROR_SIZE]) {
    snprintf(error, KH_ERROR_SIZE, "out of memory");
    kh_client *client = calloc(1, sizeof *client);
    if (!client || curl_global_init(CURL_GLOBAL_DEFAULT) != CURLE_OK) {
        free(client);
        return NULL;
    }
    if (!configure(client, config ? config : &(kh_config){0}, error)) {
        kh_close(client);
        return NULL;
    }
    *error = '\0';
    return client;
}

void kh_close(kh_client *client) {
    if (!client)
        return;
    if (client->transfers)
        khi_part_from_parent(client);
    while (client->tasks)
        free_task(&client->tasks);
    khi_end_census(client);
    curl_multi_cleanup(client->transfers);
    curl_global_cleanup();
    khi_close_roster(client);
    for (struct producer *one; (one = client->producers); free(one))
        client->producers = one->next;
    void *owned[] = {client->ca,    client->cert, client->key,    client->producer,
                     client->group, client->seal, client->sockets};
    for (size_t i = 0; i < sizeof owned / sizeof *owned; i++)
        free(owned[i]);
    free(client);
}
