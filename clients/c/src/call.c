#include <openssl/evp.h>
#include <openssl/sha.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

#include "internal.h"

enum {
    PATIENCE_MS = 1000,
    LOOK_UP_MS = 6000,         /* A resolver gives a dead name server 5 s. */
    STREAM_PATIENCE_MS = 1200, /* A replica that is in touch with its group says something twice a second. */
    SLOWEST_LINK = 64,         /* bytes a millisecond */
    MAX_UNTAKEN = 64 << 20,
    READ_AHEAD = 256 << 10, /* of a stream, if that holds a whole line */
    DIGEST_TEXT_SIZE = 64,
};

kh_status khi_fail(struct outcome *outcome, kh_status status, const char *refusal, const char *format, ...) {
    struct outcome failure = {.status = status}; /* The arguments may point into the old one. */
    snprintf(failure.refusal, sizeof failure.refusal, "%s", refusal);
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(failure.message, sizeof failure.message, format, arguments);
    va_end(arguments);
    *outcome = failure;
    return status;
}

static void keep_header(char **line, const char *name, const char *value) {
    size_t size = strlen(name) + strlen(value) + sizeof ": ";
    char *room = *value ? realloc(*line, size) : NULL;
    if (room)
        snprintf(*line = room, size, "%s: %s", name, value);
}

void khi_observe(kh_client *client, kh_stamp stamp, const char *seal) {
    if (khi_before(stamp, client->stamp))
        return;
    if (client->stamp.epoch < stamp.epoch && client->untold.epoch == 0)
        client->untold = client->stamp;
    client->stamp = stamp;
    /* A seal with other bytes than base64's could spoil every request that shows it. */
    if (!seal[strspn(seal, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=")])
        keep_header(&client->seal, "Keelhaul-Seal", seal);
}

/* ---- The life of a call ---- */

void khi_start(struct call *call, kh_client *client, const char *name, cJSON *request, enum kind kind,
               int64_t timeout) {
    *call = (struct call){.state = RUNNING, .client = client, .name = name, .request = request, .kind = kind};
    call->deadline = kind == STREAM ? KH_FOREVER : khi_now() + timeout;
    call->next = client->calls;
    client->calls = call;
}

static void end_attempt(struct call *call) {
    struct attempt *attempt = &call->attempt;
    if (attempt->transfer)
        curl_multi_remove_handle(call->client->transfers, attempt->transfer);
    curl_easy_cleanup(attempt->transfer);
    curl_slist_free_all(attempt->headers);
    attempt->transfer = NULL;
    attempt->headers = NULL;
}

static void end_call(struct call *call) {
    end_attempt(call);
    struct call **link = &call->client->calls;
    while (*link != call)
        link = &(*link)->next;
    *link = call->next;
    call->state = ENDED;
}

void khi_clear(struct call *call) {
    if (call->state == RUNNING)
        khi_part_from_parent(call->client);
    if (call->state == RUNNING)
        end_call(call);
    cJSON_Delete(call->request);
    cJSON_Delete(call->reply);
    free(call->attempt.received);
    *call = (struct call){0};
}

/* Ends a call with a refusal, or with "" for want of an answer. */
static void fail_call(struct call *call, const char *refusal, const char *cause) {
    if (call->in_doubt)
        khi_fail(&call->outcome, KH_UNKNOWN, "", "the write may or may not apply: %s", cause);
    else if (*refusal)
        khi_fail(&call->outcome, KH_REFUSED, refusal, "%s: %s", refusal, cause);
    else
        khi_fail(&call->outcome, KH_UNAVAILABLE, "", "no answer from the group: %s", cause);
    end_call(call);
}

/* Doubles with each round of the replicas that a call has made, up to so many times. */
static int64_t doubling(const struct call *call, size_t most) {
    size_t rounds = call->failures / call->client->endpoints;
    return INT64_C(1) << (rounds < most ? rounds : most);
}

enum failure {
    LOST,     /* The replica may have run the request. */
    DECLINED, /* It did not, and never will. */
    BUSY,     /* Nor would another. */
};

static void fail_attempt(struct call *call, enum failure failure, const char *cause) {
    kh_client *client = call->client;
    end_attempt(call);
    khi_fail(&call->outcome, KH_UNAVAILABLE, "", "%s: %s", client->urls[call->attempt.endpoint], cause);
    if (failure != BUSY && client->home == call->attempt.endpoint)
        client->home = (client->home + 1) % client->endpoints;
    call->failures += failure == BUSY ? client->endpoints : 1;
    if (failure == BUSY || call->failures % client->endpoints == 0)
        call->retry_at = khi_now() + (15 + rand_r(&client->seed) % 16) * doubling(call, 5);

    if (failure == LOST && call->attempt.sent && (call->kind == NUMBERED_WRITE || call->kind == PLAIN_WRITE))
        call->in_doubt = true;
    if (call->in_doubt && call->kind == PLAIN_WRITE)
        fail_call(call, "", call->outcome.message);
}

void khi_retry(struct call *call, const char *cause) {
    khi_part_from_parent(call->client);
    call->attempt.taken = call->attempt.size;
    if (call->attempt.transfer)
        fail_attempt(call, LOST, cause);
}

void khi_disown(struct call *call) {
    if (!call->attempt.transfer)
        return;
    call->attempt.transfer = NULL;
    call->attempt.sent = true; /* or the parent will send it */
    fail_attempt(call, LOST, "the program has forked");
}

/* ---- An attempt ---- */

/* Writes a body's Content-Digest, and the first hexadecimal digits of that digest. */
static void digest(const char *body, size_t size, char text[DIGEST_TEXT_SIZE], char tie[17]) {
    unsigned char sum[SHA256_DIGEST_LENGTH] = {0}, base64[45];
    SHA256((const unsigned char *)body, size, sum);
    EVP_EncodeBlock(base64, sum, sizeof sum);
    snprintf(text, DIGEST_TEXT_SIZE, "sha-256=:%s:", (char *)base64);
    for (size_t i = 0; i < 8; i++)
        snprintf(tie + 2 * i, 3, "%02x", sum[i]);
}

/* libcurl calls this just before it sends. If a connection that it has reused closes without a reply, it would send
 * the request again by itself, and an add would count twice. */
static int on_connected(void *arg, char *remote, char *local, int remote_port, int local_port) {
    (void)remote, (void)local, (void)remote_port, (void)local_port;
    struct attempt *attempt = arg;
    if (attempt->sent)
        return CURL_PREREQFUNC_ABORT;
    attempt->sent = true;
    attempt->heard = khi_now();
    return CURL_PREREQFUNC_OK;
}

static const char *header(const struct attempt *attempt, const char *name) {
    struct curl_header *found;
    return curl_easy_header(attempt->transfer, name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK ? found->value : "";
}

/* Replicas of another group decline every request but those that set out before the first reply. */
static bool from_first_group(struct call *call) {
    const char *group = header(&call->attempt, "Keelhaul-Group");
    if (call->client->group)
        return !strcmp(strchr(call->client->group, ' ') + 1, group);
    char sum[DIGEST_TEXT_SIZE], unused[17];
    digest(group, strlen(group), sum, unused);
    if (*group && strcmp(sum, header(&call->attempt, "Keelhaul-Group-Digest")))
        return false;
    keep_header(&call->client->group, "Keelhaul-Group", group);
    return true;
}

static bool has_read_ahead(const struct call *call) {
    const struct attempt *attempt = &call->attempt;
    return call->kind == STREAM && attempt->size - attempt->taken > READ_AHEAD && attempt->taken < attempt->lines_end;
}

static size_t on_received(char *bytes, size_t one, size_t size, void *arg) {
    (void)one;
    struct call *call = arg;
    struct attempt *attempt = &call->attempt;
    long status = 0;
    curl_easy_getinfo(attempt->transfer, CURLINFO_RESPONSE_CODE, &status);
    if (status == 200 && !attempt->received && !from_first_group(call))
        return 0;
    if ((attempt->paused = has_read_ahead(call)))
        return CURL_WRITEFUNC_PAUSE;
    if (attempt->taken > 0) {
        attempt->lines_end -= attempt->lines_end < attempt->taken ? attempt->lines_end : attempt->taken;
        attempt->size -= attempt->taken;
        memmove(attempt->received, attempt->received + attempt->taken, attempt->size);
        attempt->taken = 0;
    }
    char *grown = attempt->size < MAX_UNTAKEN ? realloc(attempt->received, attempt->size + size + 1) : NULL;
    if (!grown)
        return 0;
    memcpy(grown + attempt->size, bytes, size);
    for (size_t i = 0; i < size; i++)
        if (bytes[i] == '\n')
            attempt->lines_end = attempt->size + i + 1;
    attempt->size += size;
    grown[attempt->size] = '\0';
    attempt->received = grown;
    attempt->heard = khi_now();
    attempt->status = status;
    return size;
}

static bool add_header(struct attempt *attempt, const char *line) {
    struct curl_slist *longer = line ? curl_slist_append(attempt->headers, line) : NULL;
    if (longer)
        attempt->headers = longer;
    return longer || !line;
}

static bool send_body(struct call *call, const char *body) {
    kh_client *client = call->client;
    struct attempt *attempt = &call->attempt;
    char url[512], sum[DIGEST_TEXT_SIZE], sum_line[2 * DIGEST_TEXT_SIZE];
    snprintf(url, sizeof url, "%s/keelhaul/v1/%s", client->urls[attempt->endpoint], call->name);
    digest(body, strlen(body), sum, attempt->tie);
    snprintf(sum_line, sizeof sum_line, "Content-Digest: %s", sum);
    attempt->allowance = (int64_t)strlen(body) / SLOWEST_LINK;
    attempt->transfer = curl_easy_init();

#define SET(option, value) (curl_easy_setopt(attempt->transfer, CURLOPT_##option, value) == CURLE_OK)
    bool ok = attempt->transfer && add_header(attempt, sum_line) && add_header(attempt, "Expect:");
    ok = ok && add_header(attempt, client->group) && add_header(attempt, client->seal);
    ok = ok && SET(URL, url) && SET(HTTPHEADER, attempt->headers) && SET(COPYPOSTFIELDS, body);
    ok = ok && SET(HTTP_VERSION, (long)CURL_HTTP_VERSION_1_1) && SET(PROXY, "") && SET(NOSIGNAL, 1L);
    /* A resumed session would keep a certificate that has been renewed. */
    ok = ok && SET(SSLCERT, client->cert) && SET(SSLKEY, client->key) && SET(SSL_SESSIONID_CACHE, 0L);
    ok = ok && SET(QUICK_EXIT, 1L); /* or to end an attempt would wait for its look-up */
    ok = ok && SET(FRESH_CONNECT, (long)call->connects_anew);
    ok = ok && (!client->ca || (SET(CAINFO, client->ca) && SET(CAPATH, (char *)NULL)));
    ok = ok && SET(PREREQFUNCTION, on_connected) && SET(PREREQDATA, (void *)attempt);
    ok = ok && SET(SOCKOPTFUNCTION, khi_note_socket) && SET(SOCKOPTDATA, (void *)client);
    ok = ok && SET(WRITEFUNCTION, on_received) && SET(WRITEDATA, (void *)call);
    ok = ok && SET(ERRORBUFFER, attempt->trouble) && SET(PRIVATE, (void *)call);
#undef SET
    return ok && curl_multi_add_handle(client->transfers, attempt->transfer) == CURLM_OK;
}

static void begin_attempt(struct call *call, int64_t now) {
    kh_client *client = call->client;
    free(call->attempt.received);
    call->attempt = (struct attempt){.endpoint = client->home, .seen = client->stamp, .began = now, .heard = now};
    call->request = khi_with_stamp(call->request, "seen", client->stamp);
    char *body = cJSON_PrintUnformatted(call->request);
    if (!body || !send_body(call, body))
        fail_call(call, "", "out of memory");
    cJSON_free(body);
}

/* ---- Its reply ---- */

/* Parses a whole reply into call->reply, or says why it cannot be believed. */
static const char *check_reply(struct call *call) {
    const struct attempt *attempt = &call->attempt;
    char sum[DIGEST_TEXT_SIZE], unused[17];
    digest(attempt->received, attempt->size, sum, unused);
    if (strcmp(sum, header(attempt, "Content-Digest")))
        return "the reply lacks its checksum: it is damaged, or this is no client port, or the port needs TLS";
    cJSON_Delete(call->reply);
    const cJSON *reply = call->reply = cJSON_ParseWithLength(attempt->received, attempt->size);
    /* A replica may refuse a request before it has read it. */
    if (!khi_is(reply, "request", attempt->tie) && (khi_field(reply, "request") || !khi_field(reply, "error")))
        return "the reply is not to this request";
    if (khi_field(reply, "epoch") && khi_before(khi_stamp(reply), attempt->seen))
        return "the reply is older than one that the client has seen";
    return NULL;
}

/* Only damage can make a path or a method wrong. */
static bool declined(const cJSON *reply) {
    static const char *const errors[] = {"unavailable", "behind", "busy", "other_group", "no_such_call", "not_post"};
    for (size_t i = 0; i < sizeof errors / sizeof *errors; i++)
        if (khi_is(reply, "error", errors[i]))
            return true;
    return khi_is(reply, "field", "Content-Digest");
}

/* A reply is judged by its error, since no checksum covers its status. */
static void take_reply(struct call *call) {
    kh_client *client = call->client;
    const cJSON *reply = call->reply;
    const char *message = khi_text(reply, "message");
    if (declined(reply)) {
        fail_attempt(call, khi_is(reply, "error", "busy") ? BUSY : DECLINED, message);
        return;
    }
    long connections_made = 0;
    curl_easy_getinfo(call->attempt.transfer, CURLINFO_NUM_CONNECTS, &connections_made);
    if (khi_is(reply, "error", "revoked") && connections_made == 0) { /* A new one may show a renewed certificate. */
        call->connects_anew = true;
        fail_attempt(call, DECLINED, message);
        return;
    }
    if (khi_is(reply, "error", "unknown") || khi_is(reply, "error", "internal")) {
        fail_attempt(call, LOST, message);
        return;
    }
    khi_observe(client, khi_stamp(reply), header(&call->attempt, "Keelhaul-Seal"));
    if (khi_field(reply, "error")) {
        fail_call(call, khi_text(reply, "error"), message);
        return;
    }
    call->outcome = (struct outcome){.status = KH_OK};
    end_call(call);
}

static void finish_attempt(struct call *call, CURLcode code) {
    const char *trouble;
    if (code == CURLE_OK)
        trouble = check_reply(call);
    else if (code == CURLE_ABORTED_BY_CALLBACK)
        trouble = "the connection closed without a reply";
    else
        trouble = *call->attempt.trouble ? call->attempt.trouble : curl_easy_strerror(code);
    if (trouble)
        fail_attempt(call, LOST, trouble);
    else
        take_reply(call);
}

static curl_off_t microseconds_to(const struct call *call, CURLINFO step) {
    curl_off_t taken = 0;
    curl_easy_getinfo(call->attempt.transfer, step, &taken);
    return taken;
}

/* How much longer than its patience an attempt may take to connect. Its look-up is timed apart. */
static int64_t time_to_connect(const struct call *call) {
    curl_off_t looked_up = microseconds_to(call, CURLINFO_NAMELOOKUP_TIME_T);
    /* Once a majority has been too slow, the link is to blame. */
    size_t majorities = call->client->slow_handshakes / (call->client->endpoints / 2 + 1);
    return (looked_up ? looked_up / 1000 : LOOK_UP_MS) + PATIENCE_MS * khi_min((int64_t)majorities, 2);
}

static bool silent_too_long(const struct call *call, int64_t now) {
    if (call->kind == PLAIN_WRITE && call->attempt.sent)
        return false; /* It cannot go elsewhere, so it may as well wait. */
    if (call->attempt.paused)
        return false;
    int64_t patience = (call->kind == STREAM ? STREAM_PATIENCE_MS : PATIENCE_MS) + call->attempt.allowance;
    int64_t connecting = call->attempt.sent ? 0 : time_to_connect(call);
    return now - call->attempt.heard >= patience * doubling(call, 3) + connecting;
}

void khi_drive_calls(kh_client *client, int wait_ms) {
    khi_part_from_parent(client);
    int64_t now = khi_now();
    for (struct call *call = client->calls; call; call = call->next) {
        if (!call->attempt.transfer && call->retry_at <= now && now < call->deadline)
            begin_attempt(call, now);
        if (call->attempt.transfer && call->attempt.paused && !has_read_ahead(call)) {
            call->attempt.paused = false;
            call->attempt.heard = now;
            if (curl_easy_pause(call->attempt.transfer, CURLPAUSE_CONT) != CURLE_OK)
                fail_attempt(call, LOST, "the stream cannot go on");
        }
    }

    int count;
    curl_multi_poll(client->transfers, NULL, 0, wait_ms, NULL);
    now = khi_now(); /* before looking, so that a pause of this process is not taken for a replica's silence */
    curl_multi_perform(client->transfers, &count);
    for (CURLMsg *ended; (ended = curl_multi_info_read(client->transfers, &count));) {
        char *call;
        curl_easy_getinfo(ended->easy_handle, CURLINFO_PRIVATE, &call);
        curl_off_t handshake = microseconds_to((void *)call, CURLINFO_APPCONNECT_TIME_T);
        if (handshake > 0 && handshake / 1000 < PATIENCE_MS)
            client->slow_handshakes = 0;
        finish_attempt((void *)call, ended->data.result);
    }

    for (struct call *call = client->calls; call; call = call->next) {
        if (call->attempt.transfer && (now >= call->deadline || silent_too_long(call, now))) {
            if (!call->attempt.sent)
                client->slow_handshakes++;
            fail_attempt(call, LOST, "timed out");
        }
        if (call->state == RUNNING && now >= call->deadline)
            fail_call(call, "", call->outcome.message);
    }
}
