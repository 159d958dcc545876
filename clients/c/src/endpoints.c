#include <stdlib.h>
#include <string.h>

#include "internal.h"

enum {
    MAX_ADDRESS = 300,
    HEAD_START_MS = 1000, /* for which only home is asked */
    LATECOMERS_MS = 500,  /* by which an endpoint may be slower than the first, and still count */
    UMPIRES_MS = 3000, /* the same if those that have answered disagree, since only it can spare the calls a refusal */
};

/* ---- The list ---- */

static bool take_endpoint(kh_client *client, const char *endpoint, bool secure, char *error) {
    const char *address = endpoint;
    if (!strncmp(address, "http://", 7) || !strncmp(address, "https://", 8))
        address = strchr(address, '/') + 2;
    const char *colon = strrchr(address, ':'), *end = address + strcspn(address, "/");
    size_t digits = colon ? strspn(colon + 1, "0123456789") : 0;
    bool plain = true;
    for (const char *at = endpoint; *at; at++)
        plain &= *at > ' ' && *at <= '~';
    if (!plain || digits == 0 || colon == address || colon + 1 + digits != end || strlen(end) > 1 ||
        end - address > MAX_ADDRESS) {
        snprintf(error, KH_ERROR_SIZE, "endpoint \"%s\" is not host:port", endpoint);
        return false;
    }
    char url[MAX_ADDRESS + sizeof "https://"];
    snprintf(url, sizeof url, "%s://%.*s", secure ? "https" : "http", (int)(end - address), address);
    for (size_t i = 0; i < client->endpoints; i++)
        if (!strcmp(client->urls[i], url))
            return true;
    return (client->urls[client->endpoints++] = strdup(url)) != NULL;
}

static void blank_out(char *text, const char *mark) {
    while ((text = strstr(text, mark)))
        memset(text, ' ', strlen(mark));
}

/* Takes from the halves of the list in turns. It names one site and then another, which may be silent. */
static void interleave(char **urls, size_t count) {
    for (size_t to = 1, from = (count + 1) / 2; from < count; to += 2, from++) {
        char *url = urls[from];
        memmove(urls + to + 1, urls + to, (from - to) * sizeof *urls);
        urls[to] = url;
    }
}

bool khi_take_endpoints(kh_client *client, const char *endpoints, char *error) {
    char *copy = strdup(endpoints ? endpoints : ""), *rest;
    if (!copy)
        return false;
    blank_out(copy, "\xc2\xa0");     /* a no-break space */
    blank_out(copy, "\xef\xbb\xbf"); /* a byte order mark */
    bool secure = client->ca || client->cert || client->key || strstr(copy, "https://");
    bool ok = (client->urls = calloc(strlen(copy) / 2 + 1, sizeof *client->urls)) != NULL;
    for (char *from = copy, *one; ok && (one = strtok_r(from, ", \t\r\n", &rest)); from = NULL)
        ok = take_endpoint(client, one, secure, error);
    free(copy);
    interleave(client->urls, client->endpoints);
    if (ok && client->endpoints == 0)
        snprintf(error, KH_ERROR_SIZE, "give endpoints, or set KEELHAUL_ENDPOINTS");
    return ok && client->endpoints > 0;
}

/* ---- The group that is given ---- */

bool khi_take_group(kh_client *client, const char *group, char *error) {
    static const char spaces[] = " \t\r\n";
    char id[17];
    const char *start = group ? group + strspn(group, spaces) : "";
    size_t digits = strspn(start, "0123456789abcdefABCDEF");
    if (!*start)
        return true;
    if (digits >= sizeof id || start[digits + strspn(start + digits, spaces)]) {
        snprintf(error, KH_ERROR_SIZE, "group \"%s\" is not an id of up to 16 hexadecimal digits", group);
        return false;
    }
    snprintf(id, sizeof id, "%llx", strtoull(start, NULL, 16)); /* as replicas write it */
    khi_keep_header(&client->group, "Keelhaul-Group", id);
    return client->group != NULL;
}

/* ---- The group that most of them belong to. A replica speaks for its fellows, so one is usually enough. ---- */

struct probe {
    struct call call;
    char *group, *members; /* NULL until it is answered. The second are URLs with commas, if the replica serves. */
};

struct census {
    int64_t began, first_answer;
    struct probe probes[]; /* by endpoint */
};

/* A replica names its group to all that it lets in, and needs no leader to say that there is no such call. */
static void ask(kh_client *client, size_t endpoint, const struct call *waiting) {
    struct call *call = &client->census->probes[endpoint].call;
    if (call->state != IDLE)
        return;
    khi_start(call, client, "group", cJSON_CreateObject(), PROBE, 0);
    call->attempt.endpoint = endpoint;
    call->failures = waiting->failures;
}

bool khi_take_answer(struct call *call, const char *group, const char *members) {
    struct probe *probe = (struct probe *)call;
    return *group && (probe->members = strdup(members)) && (probe->group = strdup(group));
}

void khi_end_census(kh_client *client) {
    for (size_t i = 0; client->census && i < client->endpoints; i++) {
        khi_clear(&client->census->probes[i].call);
        free(client->census->probes[i].group);
        free(client->census->probes[i].members);
    }
    free(client->census);
    client->census = NULL;
}

static bool is_listed(const char *url, const char *members) {
    const char *address = strchr(url, '/');
    for (const char *at = members; (at = strstr(at, address)); at++)
        if (strchr(",", at[strlen(address)])) /* or the end */
            return true;
    return false;
}

static bool has_majority(const kh_client *client, const struct probe *answer) {
    size_t votes = 0;
    for (size_t i = 0; i < client->endpoints; i++) {
        const char *group = client->census->probes[i].group;
        votes += group ? !strcmp(group, answer->group) : is_listed(client->urls[i], answer->members);
    }
    return votes > client->endpoints / 2;
}

static bool waits(const struct call *call) { return call->kind != PROBE; }

static void join(kh_client *client, const struct probe *answer) {
    const char *at_home = client->census->probes[client->home].group;
    if (!at_home || strcmp(at_home, answer->group))
        client->home = answer->call.attempt.endpoint;
    khi_keep_header(&client->group, "Keelhaul-Group", answer->group);
}

static void refuse_calls(kh_client *client, const struct probe *one, const struct probe *other) {
    char cause[KH_ERROR_SIZE];
    snprintf(cause, sizeof cause, "the endpoints belong to different groups: %s to group %s, and %s to group %s",
             client->urls[one->call.attempt.endpoint], one->group, client->urls[other->call.attempt.endpoint],
             other->group);
    for (struct call *call = client->calls; call; call = call->next)
        if (waits(call))
            khi_give_up(call, "other_group", cause);
}

static void pass_on_troubles(kh_client *client) {
    for (struct call *call = client->calls; call; call = call->next)
        for (size_t i = 0; waits(call) && call->state == RUNNING && i < client->endpoints; i++)
            khi_fail_at(call, i, client->census->probes[i].call.failure,
                        client->census->probes[i].call.outcome.message);
}

/* Returns whether the census is over. */
static bool count(kh_client *client, const struct call *waiting, int64_t now) {
    struct census *census = client->census;
    const struct probe *first = NULL, *dissenter = NULL;
    size_t ended = 0;
    for (const struct probe *probe = census->probes; probe < census->probes + client->endpoints; probe++) {
        ended += probe->call.state == ENDED;
        if (!probe->group)
            continue;
        if (has_majority(client, probe)) {
            join(client, probe);
            return true;
        }
        first = first ? first : probe;
        dissenter = strcmp(first->group, probe->group) ? probe : dissenter;
    }
    bool all = ended > 0 || now - census->began >= khi_min(HEAD_START_MS, (waiting->deadline - census->began) / 3);
    for (size_t i = 0; i < client->endpoints; i++)
        if (all || i == client->home)
            ask(client, i, waiting);
    int64_t since = census->first_answer = first ? khi_min(census->first_answer, now) : KH_FOREVER;
    int64_t late = dissenter ? UMPIRES_MS : LATECOMERS_MS;
    if (ended < client->endpoints &&
        (!first || now - since < khi_min(since - census->began + late, (waiting->deadline - since) / 2)))
        return false;
    if (dissenter)
        refuse_calls(client, first, dissenter);
    else if (first)
        join(client, first);
    else
        pass_on_troubles(client);
    return true;
}

bool khi_find_group(kh_client *client) {
    if (client->group || client->endpoints == 1)
        return true;
    int64_t now = khi_now();
    const struct call *waiting = NULL; /* that has the least time */
    for (const struct call *call = client->calls; call; call = call->next)
        if (waits(call) && call->retry_at <= now && (!waiting || call->deadline < waiting->deadline))
            waiting = call;
    if (waiting && !client->census &&
        (client->census = calloc(1, sizeof(struct census) + client->endpoints * sizeof(struct probe)))) {
        client->census->began = now;
        client->census->first_answer = KH_FOREVER;
    }
    if (waiting && client->census && count(client, waiting, now))
        khi_end_census(client);
    return client->group != NULL;
}
