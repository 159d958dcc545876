/* A client goes round the usual endpoints, and after a round in vain tries the spares in turns with them. The usual
 * ones are those that were given, until a member's own address is known to work. Then they are the members. */
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include "internal.h"

enum { MAX_FILE = 1 << 16, SAVE_AGAIN_MS = 60000, UNKNOWN_LIST = 1 /* a checksum that brings the present one */ };

void khi_leave_home(kh_client *client) {
    struct roster *roster = &client->roster;
    if (client->home < client->endpoints)
        roster->last_usual = client->home;
    if (++roster->misses >= client->endpoints && (roster->misses - client->endpoints) % 2 == 0 && roster->spares > 0)
        client->home = client->endpoints + roster->spare_turn++ % roster->spares;
    else
        client->home = (roster->last_usual + 1) % client->endpoints;
}

/* A stamp cannot say whether a reserve has succeeded its site, since it follows a clock. */
bool khi_is_succeeded(const kh_client *client, const cJSON *reply) {
    return khi_field(reply, "epoch") && khi_number(reply, "succession") < client->roster.succession;
}

/* ---- Lists of addresses ---- */

static size_t length_of(const char *address) { return strcspn(address, ","); }

static const char *after(const char *address) {
    const char *comma = strchr(address, ',');
    return comma ? comma + 1 : "";
}

static bool has(const char *list, const char *address) {
    for (; list && *list; list = after(list))
        if (length_of(list) == length_of(address) && !strncmp(list, address, length_of(list)))
            return true;
    return false;
}

static const char *address_of(const kh_client *client, size_t endpoint) {
    return strchr(client->urls[endpoint], '/') + 2;
}

/* Drops the scheme of each URL. Returns NULL if that leaves nothing, or more than a host and a port. */
static char *addresses_in(const char *urls) {
    char *list = calloc(strlen(urls) + 1, 1), *end = list;
    for (; list && *urls; urls = after(urls)) {
        urls += !strncmp(urls, "https://", 8) ? 8 : !strncmp(urls, "http://", 7) ? 7 : 0;
        end += sprintf(end, "%s%.*s", end > list ? "," : "", (int)length_of(urls), urls);
    }
    if (list && *list && !strpbrk(list, "/@?# \t\r\n") && strlen(list) < MAX_FILE / 2)
        return list;
    free(list);
    return NULL;
}

/* ---- The client's endpoints ---- */

struct arrangement {
    char **urls;
    size_t count;
    bool secure, failed;
};

/* Returns the endpoint's number. */
static size_t place(struct arrangement *new, const char *address) {
    for (size_t i = 0; i < new->count; i++)
        if (has(strchr(new->urls[i], '/') + 2, address))
            return i;
    size_t size = length_of(address) + sizeof "https://";
    char **grown = realloc(new->urls, (new->count + 1) * sizeof *grown), *url = grown ? malloc(size) : NULL;
    new->urls = grown ? grown : new->urls;
    if (!url) {
        new->failed = true;
        return 0;
    }
    snprintf(url, size, "%s://%.*s", new->secure ? "https" : "http", (int)length_of(address), address);
    new->urls[new->count] = url;
    return new->count++;
}

static void place_all(struct arrangement *new, const char *list) {
    for (; *list; list = after(list))
        place(new, list);
}

static void free_urls(char **urls, size_t count) {
    while (count > 0)
        free(urls[--count]);
    free(urls);
}

/* An endpoint that is in use stays as a spare, until the next time. */
static bool arrange(kh_client *client) {
    struct roster *roster = &client->roster;
    struct arrangement new = {.secure = roster->secure};
    place_all(&new, roster->direct ? roster->members : roster->given);
    size_t usual = new.count;
    place_all(&new, roster->direct ? roster->given : roster->members);
    size_t home = place(&new, address_of(client, client->home));
    for (struct call *call = client->calls; call; call = call->next)
        if (call->attempt.transfer)
            place(&new, address_of(client, call->attempt.endpoint));
    if (new.failed || usual == 0) {
        free_urls(new.urls, new.count);
        return false;
    }
    for (struct call *call = client->calls; call; call = call->next) {
        call->attempt.endpoint =
            call->attempt.transfer ? place(&new, address_of(client, call->attempt.endpoint)) : home;
        free(call->refusers);
        call->refusers = NULL;
    }
    free_urls(client->urls, client->endpoints + roster->spares);
    client->urls = new.urls;
    client->endpoints = usual;
    client->home = home;
    roster->spares = new.count - usual;
    roster->last_usual = roster->spare_turn = (size_t)rand_r(&client->seed);
    return true;
}

/* ---- The file, which is "CRC GROUP DIRECT ADDRESS,ADDRESS[ site=SUCCESSION]\n" in every language's client ---- */

bool khi_replace_file(const char *file, const char *head, const char *rest, size_t size) {
    char target[PATH_MAX], draft[PATH_MAX + sizeof ".new2147483647"];
    struct stat about;
    if (lstat(file, &about) == 0) {
        if (!(file = realpath(file, target)) || stat(file, &about) != 0)
            return false;
        if (!S_ISREG(about.st_mode)) {
            errno = S_ISDIR(about.st_mode) ? EISDIR : ENOTSUP;
            return false;
        }
    }
    snprintf(draft, sizeof draft, "%s.new%d", file, (int)getpid()); /* Parent and child may save at once. */
    int descriptor = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (descriptor < 0)
        return false;
    errno = ENOSPC; /* which is what a short write means */
    bool ok = write(descriptor, head, strlen(head)) == (ssize_t)strlen(head) &&
              (!rest || write(descriptor, rest, size) == (ssize_t)size) && fsync(descriptor) == 0;
    if (close(descriptor) == 0 && ok && rename(draft, file) == 0)
        return true;
    int cause = errno;
    unlink(draft);
    errno = cause;
    return false;
}

static uLong sum_on(uLong sum, const char *text, size_t size) { return crc32_z(sum, (const Bytef *)text, size); }

/* It covers what was given too, so that a client which is pointed elsewhere does not go back. */
static void write_checksum(char head[10], const struct roster *roster, const char *record) {
    uLong sum =
        sum_on(sum_on(sum_on(0, roster->given_group, strlen(roster->given_group)), " ", 1), record, strlen(record));
    for (const char *address = roster->given; *address; address = after(address))
        sum ^= sum_on(0, address, length_of(address));
    snprintf(head, 10, "%08x ", (unsigned)sum);
}

static const char *group_of(const kh_client *client) { return client->group ? strchr(client->group, ' ') + 1 : ""; }

static void save_if_due(kh_client *client) {
    struct roster *roster = &client->roster;
    if (!roster->file || !roster->members || khi_now() < roster->save_at)
        return;
    char head[10], site[sizeof " site=" + 20] = "";
    char *record = malloc(strlen(group_of(client)) + strlen(roster->members) + sizeof " false \n" + sizeof site);
    if (!record)
        return;
    if (roster->succession > 0)
        snprintf(site, sizeof site, " site=%" PRIu64, roster->succession);
    sprintf(record, "%s %s %s%s\n", group_of(client), roster->direct ? "true" : "false", roster->members, site);
    bool saved = roster->saved && !strcmp(record, roster->saved);
    if (!saved) {
        write_checksum(head, roster, record);
        saved = khi_replace_file(roster->file, head, record, strlen(record));
    }
    if (!saved) {
        fprintf(stderr, "keelhaul: saving the members: %s: %s\n", roster->file, strerror(errno));
        roster->save_at = khi_now() + SAVE_AGAIN_MS;
    }
    free(saved ? roster->saved : record);
    roster->saved = saved ? record : roster->saved;
}

static bool take_file(kh_client *client, char *text) {
    struct roster *roster = &client->roster;
    char head[10], *rest;
    if (strlen(text) < 9)
        return false;
    write_checksum(head, roster, text + 9);
    if (strncmp(head, text, 9) || !(roster->saved = strdup(text + 9)))
        return false;
    const char *group = strtok_r(text + 9, " ", &rest), *direct = strtok_r(NULL, " ", &rest);
    const char *members = strtok_r(NULL, " \n", &rest), *site = strtok_r(NULL, " \n", &rest);
    if (!members || !(roster->members = addresses_in(members)))
        return false;
    roster->succession = site && !strncmp(site, "site=", 5) ? strtoull(site + 5, NULL, 10) : 0;
    roster->checksum = UNKNOWN_LIST;
    roster->direct = !strcmp(direct, "true");
    khi_keep_header(&client->group, "Keelhaul-Group", group);
    if (arrange(client))
        client->home = roster->last_usual % client->endpoints;
    return true;
}

static void load(kh_client *client) {
    const char *name = client->roster.file;
    FILE *file = fopen(name, "rb");
    if (!file) {
        if (errno != ENOENT)
            fprintf(stderr, "keelhaul: loading the members: %s: %s\n", name, strerror(errno));
        return;
    }
    char *text = calloc(MAX_FILE + 1, 1);
    if (!text || fread(text, 1, MAX_FILE, file) == 0 || !take_file(client, text))
        fprintf(stderr, "keelhaul: loading the members: %s is damaged, or is for other endpoints\n", name);
    free(text);
    fclose(file);
}

/* ---- Learning ---- */

void khi_heard_from(struct call *call, const cJSON *reply) {
    kh_client *client = call->client;
    struct roster *roster = &client->roster;
    const char *urls = khi_text(reply, "members"), *address = address_of(client, call->attempt.endpoint);
    roster->misses = 0;
    if (khi_number(reply, "succession") > roster->succession)
        roster->succession = khi_number(reply, "succession");
    if (!roster->learns || !client->group || client->census)
        return;
    bool direct = roster->direct || has(roster->members, address);
    char *members = *urls ? addresses_in(urls) : NULL;
    direct |= has(members, address);
    for (const char *given = roster->given; members && *given; given = after(given))
        direct |= has(members, given);
    if (members) {
        free(roster->members);
        roster->members = members;
        roster->checksum = (unsigned)sum_on(0, urls, strlen(urls));
    }
    if (members || direct != roster->direct) {
        roster->direct = direct;
        roster->checksum = arrange(client) ? roster->checksum : UNKNOWN_LIST;
    }
    save_if_due(client);
}

bool khi_open_roster(kh_client *client, const char *file, bool learns) {
    struct roster *roster = &client->roster;
    size_t size = 0;
    for (size_t i = 0; i < client->endpoints; i++)
        size += strlen(client->urls[i]);
    if (!(roster->given = calloc(size + 1, 1)) || !(roster->given_group = strdup(group_of(client))))
        return false;
    for (size_t i = 0; i < client->endpoints; i++)
        strcat(strcat(roster->given, i > 0 ? "," : ""), address_of(client, i));
    roster->secure = !strncmp(client->urls[0], "https", 5);
    roster->learns = learns;
    if (learns && file && *file && !(roster->file = khi_absolute(file)))
        return false;
    if (roster->file)
        load(client);
    return true;
}

void khi_close_roster(kh_client *client) {
    struct roster *roster = &client->roster;
    free_urls(client->urls, client->endpoints + roster->spares);
    void *owned[] = {roster->given, roster->given_group, roster->members, roster->file, roster->saved};
    for (size_t i = 0; i < sizeof owned / sizeof *owned; i++)
        free(owned[i]);
}
