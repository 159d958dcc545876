#include <openssl/evp.h>
#include <openssl/sha.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

#include "internal.h"

enum {
    PATIENCE_MS = 1000,
    LAST_TRY_MS = 2000,
    LOOK_UP_MS = 6000,         /* A resolver gives a dead name server 5 s. */
    STREAM_PATIENCE_MS = 1200, /* for a BEAT_MS */
    PROBE_PATIENCE_MS = 4000,  /* Nothing is known of the path yet, and to wait for one endpoint holds up no other. */
    QUIET_LINES = 4,           /* without news, by which a stream has caught up */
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

void khi_keep_header(char **line, const char *name, const char *value) {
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
        khi_keep_header(&client->seal, "Keelhaul-Seal", seal);
}

/* ---- The life of a call ---- */

void khi_start(struct call *call, kh_client *client, const char *name, cJSON *request, enum kind kind,
               int64_t timeout) {
    *call = (struct call){.state = RUNNING, .client = client, .name = name, .request = request, .kind = kind};
    call->deadline = kind == STREAM || kind == PROBE ? KH_FOREVER : khi_now() + timeout;
    call->began = khi_now();
    call->silences = client->silences;
    strcpy(call->outcome.message, "timed out");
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
    free(call->refusers);
    *call = (struct call){0};
}

void khi_give_up(struct call *call, const char *refusal, const char *cause) {
    if (call->in_doubt)
        khi_fail(&call->outcome, KH_UNKNOWN, "", "the write may or may not apply: %s", cause);
    else if (*refusal)
        khi_fail(&call->outcome, KH_REFUSED, refusal, "%s: %s", refusal, cause);
    else
        khi_fail(&call->outcome, KH_UNAVAILABLE, "", "no answer from the group: %s", cause);
    end_call(call);
}

void khi_fail_at(struct call *call, size_t endpoint, enum failure failure, const char *cause) {
    khi_fail(&call->outcome, KH_UNAVAILABLE, "", "%s", cause);
    call->failure = failure;
    if (call->kind == PROBE)
        end_call(call);
    else if (khi_move_on(call, endpoint, failure) && call->kind == STREAM)
        khi_give_up(call, call->shut_out.refusal, call->shut_out.message);
}

static void fail_attempt(struct call *call, enum failure failure, const char *cause) {
    char words[KH_ERROR_SIZE];
    snprintf(words, sizeof words, "%s: %s", call->client->urls[call->attempt.endpoint], cause);
    end_attempt(call);
    call->overdue = false;
    if (failure != CROWDED && failure != BUSY)
        khi_shun(call);
    khi_fail_at(call, call->attempt.endpoint, failure, words);
    bool writes = call->kind == NUMBERED_WRITE || call->kind == PLAIN_WRITE;
    if ((failure == LOST || failure == SILENT) && call->attempt.sent && writes)
        call->in_doubt = true;
    if (call->in_doubt && call->kind == PLAIN_WRITE)
        khi_give_up(call, "", call->outcome.message);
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
    (void)local, (void)remote_port;
    struct call *call = arg;
    struct attempt *attempt = &call->attempt;
    if (attempt->sent || (attempt->misled = !khi_may_use(call, remote)))
        return CURL_PREREQFUNC_ABORT;
    attempt->sent = true;
    attempt->local_port = local_port;
    attempt->heard = attempt->asked = khi_now();
    khi_note_handshake(call, attempt->asked);
    return CURL_PREREQFUNC_OK;
}

static const char *header(const struct attempt *attempt, const char *name) {
    struct curl_header *found;
    return curl_easy_header(attempt->transfer, name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK ? found->value : "";
}

/* Returns NULL if the name is damaged. */
static const char *proved_group(const struct attempt *attempt) {
    char sum[DIGEST_TEXT_SIZE], unused[17];
    const char *group = header(attempt, "Keelhaul-Group");
    digest(group, strlen(group), sum, unused);
    return !*group || !strcmp(sum, header(attempt, "Keelhaul-Group-Digest")) ? header(attempt, "Keelhaul-Group") : NULL;
}

/* Replicas of another group decline every request but those that set out before the first reply. */
static bool from_first_group(struct call *call) {
    if (call->client->group)
        return !strcmp(strchr(call->client->group, ' ') + 1, header(&call->attempt, "Keelhaul-Group"));
    const char *group = proved_group(&call->attempt);
    if (group)
        khi_keep_header(&call->client->group, "Keelhaul-Group", group);
    return group != NULL;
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
    if (status == 200 && !attempt->received && call->kind != PROBE && !from_first_group(call))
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
    attempt->answered = attempt->answered ? attempt->answered : attempt->heard;
    attempt->status = status;
    attempt->doubted = false;
    return size;
}

/* A gateway sends interim replies while a long call crosses its link. */
static size_t on_header(char *bytes, size_t one, size_t size, void *arg) {
    (void)bytes, (void)one;
    struct attempt *attempt = arg;
    attempt->heard = khi_now();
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
    char url[512], sum[DIGEST_TEXT_SIZE], sum_line[2 * DIGEST_TEXT_SIZE], known[32];
    snprintf(url, sizeof url, "%s/keelhaul/v1/%s", client->urls[attempt->endpoint], call->name);
    digest(body, strlen(body), sum, attempt->tie);
    snprintf(sum_line, sizeof sum_line, "Content-Digest: %s", sum);
    snprintf(known, sizeof known, "Members-Known: %x", client->roster.checksum);
    attempt->length = (int64_t)strlen(body);
    attempt->transfer = curl_easy_init();

#define SET(option, value) (curl_easy_setopt(attempt->transfer, CURLOPT_##option, value) == CURLE_OK)
    bool ok = attempt->transfer && add_header(attempt, sum_line) && add_header(attempt, "Expect:");
    ok = ok && add_header(attempt, "Accept:") && add_header(attempt, "Content-Type:");
    ok = ok && add_header(attempt, client->group) && add_header(attempt, client->seal);
    ok = ok && add_header(attempt, "Show-Life: 1");
    ok = ok && add_header(attempt, client->roster.learns ? known : NULL);
    ok = ok && SET(URL, url) && SET(HTTPHEADER, attempt->headers) && SET(COPYPOSTFIELDS, body);
    ok = ok && SET(HTTP_VERSION, (long)CURL_HTTP_VERSION_1_1) && SET(PROXY, "") && SET(NOSIGNAL, 1L);
    /* A resumed session would keep a certificate that has been renewed. */
    ok = ok && SET(SSLCERT, client->cert) && SET(SSLKEY, client->key) && SET(SSL_SESSIONID_CACHE, 0L);
    ok = ok && SET(KEYPASSWD, "");  /* or OpenSSL would ask the terminal */
    ok = ok && SET(QUICK_EXIT, 1L); /* or to end an attempt would wait for its look-up */
    ok = ok && SET(FRESH_CONNECT, (long)call->connects_anew) &&
         SET(FORBID_REUSE, (long)(attempt->endpoint != client->home));
    ok = ok && (!client->ca || (SET(CAINFO, client->ca) && SET(CAPATH, (char *)NULL)));
    ok = ok && SET(PREREQFUNCTION, on_connected) && SET(PREREQDATA, (void *)call);
    ok = ok && SET(OPENSOCKETFUNCTION, khi_open_socket) && SET(OPENSOCKETDATA, (void *)call);
    ok = ok && SET(SOCKOPTFUNCTION, khi_note_socket) && SET(SOCKOPTDATA, (void *)client);
    ok = ok && SET(WRITEFUNCTION, on_received) && SET(WRITEDATA, (void *)call);
    ok = ok && SET(HEADERFUNCTION, on_header) && SET(HEADERDATA, (void *)attempt);
    ok = ok && SET(ERRORBUFFER, attempt->trouble) && SET(PRIVATE, (void *)call);
    if (ok && call->yields && SET(SSL_CTX_DATA, (void *)call)) /* Some builds of libcurl lack this. */
        ok = SET(SSL_CTX_FUNCTION, khi_yield);
#undef SET
    return ok && curl_multi_add_handle(client->transfers, attempt->transfer) == CURLM_OK;
}

static void begin_attempt(struct call *call, int64_t now) {
    kh_client *client = call->client;
    free(call->attempt.received);
    size_t endpoint = call->kind == PROBE ? call->attempt.endpoint : client->home;
    call->attempt = (struct attempt){.endpoint = endpoint, .seen = client->stamp, .began = now, .heard = now};
    call->request = khi_with_stamp(call->request, "seen", call->attempt.seen);
    char *body = cJSON_PrintUnformatted(call->request);
    if (!body || !send_body(call, body))
        khi_give_up(call, "", "out of memory");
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
    if (khi_is_succeeded(call->client, reply))
        return "a reserve has taken its site's place";
    return NULL;
}

/* Only damage can make a path or a method wrong. */
static bool declined(const cJSON *reply) {
    static const char *const errors[] = {"unavailable", "behind", "busy", "no_such_call", "not_post"};
    for (size_t i = 0; i < sizeof errors / sizeof *errors; i++)
        if (khi_is(reply, "error", errors[i]))
            return true;
    return khi_is(reply, "field", "Content-Digest");
}

static int64_t asked_wait(const struct call *call) { return (int64_t)khi_number(call->request, "wait_ms"); }

/* An answer shows that a silence was the replica's, unless it comes late from that one, or the link is full. The
 * watches there should then not wait for their next heartbeat. */
static void blame_the_silent(const struct call *answered) {
    bool full = khi_link_grace(answered->client, khi_now()) > 0;
    for (struct call *other = answered->client->calls; other; other = other->next) {
        struct attempt *attempt = &other->attempt;
        bool excused = full || (answered->overdue && attempt->endpoint == answered->attempt.endpoint);
        if (attempt->doubted && attempt->transfer && !attempt->paused && !excused)
            fail_attempt(other, LOST, "a call has timed out");
        attempt->doubted = false;
    }
}

/* A reply is judged by its error, since no checksum covers its status. */
static void take_reply(struct call *call) {
    kh_client *client = call->client;
    const cJSON *reply = call->reply;
    const char *message = khi_text(reply, "message");
    if (khi_is(reply, "error", "other_group")) {
        fail_attempt(call, OTHER_GROUP, "it belongs to another group than this client");
        return;
    }
    if (declined(reply)) {
        bool soon = khi_is(reply, "retry", "soon");
        fail_attempt(call, khi_is(reply, "error", "busy") ? BUSY : soon ? CROWDED : DECLINED, message);
        return;
    }
    long connections_made = 0;
    curl_easy_getinfo(call->attempt.transfer, CURLINFO_NUM_CONNECTS, &connections_made);
    if (khi_is(reply, "error", "revoked") && connections_made == 0) { /* A new one may show a renewed certificate. */
        call->connects_anew = true;
        fail_attempt(call, DECLINED, message);
        return;
    }
    if (khi_is(reply, "error", "revoked") && call->kind == STREAM) {
        fail_attempt(call, REVOKED, message);
        return;
    }
    if (khi_is(reply, "error", "unknown") || khi_is(reply, "error", "internal")) {
        fail_attempt(call, LOST, message);
        return;
    }
    blame_the_silent(call);
    if (call->overdue) /* It has answered after all, and its connection is open. */
        client->home = call->attempt.endpoint;
    khi_forgive(call, false);
    bool telling = asked_wait(call) == 0 && call->attempt.length / SLOWEST_LINK < PATIENCE_MS;
    khi_answered(call, telling ? call->attempt.answered - call->attempt.asked : -1);
    khi_observe(client, khi_stamp(reply), header(&call->attempt, "Keelhaul-Seal"));
    khi_heard_from(call, reply);
    if (khi_field(reply, "error")) {
        khi_give_up(call, khi_text(reply, "error"), message);
        return;
    }
    call->outcome = (struct outcome){.status = KH_OK};
    end_call(call);
}

static void take_answer(struct call *probe) {
    const char *group = proved_group(&probe->attempt);
    if (group && !*group && declined(probe->reply)) { /* as by a port that is full */
        fail_attempt(probe, DECLINED, khi_text(probe->reply, "message"));
        return;
    }
    if (!group || !khi_take_answer(probe, group, header(&probe->attempt, "Keelhaul-Members"))) {
        fail_attempt(probe, LOST, "it names no group");
        return;
    }
    khi_answered(probe, probe->attempt.answered - probe->attempt.asked);
    end_call(probe);
}

static void finish_attempt(struct call *call, CURLcode code) {
    const char *trouble;
    bool none_left = code == CURLE_COULDNT_CONNECT && call->attempt.passed_over && !call->attempt.sent;
    if (none_left)
        khi_forgive(call, true);
    /* These have not failed, and begin again. */
    if (none_left || call->attempt.misled || call->attempt.handshake.step == YIELDED)
        end_attempt(call);
    else if (code != CURLE_OK)
        fail_attempt(call, khi_explain(call, code), call->attempt.trouble);
    else if ((trouble = check_reply(call)))
        fail_attempt(call, LOST, trouble);
    else if (call->kind == PROBE)
        take_answer(call);
    else
        take_reply(call);
}

/* A look-up is timed apart. */
static int64_t time_to_look_up(const struct attempt *attempt) {
    curl_off_t microseconds = 0;
    curl_easy_getinfo(attempt->transfer, CURLINFO_NAMELOOKUP_TIME_T, &microseconds);
    return microseconds ? microseconds / 1000 : LOOK_UP_MS;
}

static bool silent_too_long(const struct call *call, int64_t now) {
    const struct attempt *attempt = &call->attempt;
    if ((call->kind == PLAIN_WRITE || call->overdue) && attempt->sent)
        return false; /* It cannot go elsewhere, so it may as well wait. */
    if (attempt->paused)
        return false;
    int64_t quiet = now - attempt->heard;
    /* Lines that have yet to be taken may have made it current. */
    if (attempt->current || attempt->taken < attempt->lines_end)
        quiet -= call->kind == STREAM ? call->client->heartbeat - BEAT_MS : 0;
    if (attempt->quiet_lines >= QUIET_LINES) /* Lines now come on time, however slow the path. */
        return quiet >= khi_with_grace(call, STREAM_PATIENCE_MS, now);
    int64_t at_first = call->kind == STREAM  ? STREAM_PATIENCE_MS
                       : call->kind == PROBE ? PROBE_PATIENCE_MS
                                             : PATIENCE_MS;
    int64_t apart = attempt->sent ? asked_wait(call) : time_to_look_up(attempt);
    int64_t patience = khi_patience(call, at_first + attempt->length / SLOWEST_LINK);
    return quiet >= khi_with_grace(call, patience, now) + apart;
}

static void meet_silence(struct call *call, int64_t now) {
    size_t endpoint = call->attempt.endpoint;
    int64_t since = call->attempt.began;
    if ((call->overdue = call->stays && call->attempt.sent && now < call->deadline)) {
        khi_shun(call);
        khi_move_on(call, endpoint, SILENT);
    } else {
        khi_drop_unsent(call);
        fail_attempt(call, SILENT, "timed out");
    }
    for (struct call *other = call->client->calls; call->kind != STREAM && other; other = other->next) {
        struct attempt *attempt = &other->attempt;
        attempt->doubted |= attempt->current && attempt->endpoint == endpoint && attempt->heard < since;
    }
}

/* A client that is shut out learns so after it has sent. With too little time left, it could end a write in doubt. */
static bool has_had_its_last_try(const struct call *call, int64_t now) {
    return call->shut_out_since && !call->attempt.transfer && call->deadline - now < LAST_TRY_MS;
}

void khi_drive_calls(kh_client *client, int wait_ms) {
    khi_part_from_parent(client);
    bool has_group = khi_find_group(client);
    int64_t now = khi_now();
    for (struct call *call = client->calls; call; call = call->next) {
        if (!call->attempt.transfer && (has_group || call->kind == PROBE) && call->retry_at <= now &&
            now < call->deadline && !has_had_its_last_try(call, now))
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
        finish_attempt((void *)call, ended->data.result);
    }

    for (struct call *call = client->calls; call; call = call->next) {
        if (call->attempt.transfer) {
            khi_note_handshake(call, now);
            khi_note_departures(call, now);
        }
        if (call->attempt.transfer && silent_too_long(call, now))
            khi_note_arrivals(call, now);
        if (call->attempt.transfer && (now >= call->deadline || silent_too_long(call, now)))
            meet_silence(call, now);
        if (call->state == RUNNING && has_had_its_last_try(call, now))
            khi_give_up(call, call->shut_out.refusal, call->shut_out.message);
        else if (call->state == RUNNING && now >= call->deadline)
            khi_give_up(call, "", call->outcome.message);
    }
}
