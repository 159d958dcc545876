/* Runs the commands of ../../doc.go. */
#include <ctype.h>
#include <inttypes.h>
#include <keelhaul.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static kh_client *kh;
static kh_lease *held;
static kh_follower *follower;
static char written_key[256], producer[256];
static kh_stamp written;

static bool is(const char *word, const char *text) { return word && !strcmp(word, text); }

static size_t unescape(char *text) {
    size_t size = 0;
    for (const char *at = text; *at; size++) {
        bool escaped = *at == '%';
        text[size] = escaped ? (char)strtol((char[]){at[1], at[2], 0}, NULL, 16) : *at;
        at += escaped ? 3 : 1;
    }
    return size;
}

static void show(FILE *out, const char *value, size_t size) {
    if (!value)
        fputs("missing", out);
    for (size_t i = 0; value && i < size; i++) {
        unsigned char byte = (unsigned char)value[i];
        fprintf(out, isalnum(byte) ? "%c" : "%%%02X", byte);
    }
}

static void show_entry(void *out, const kh_entry *entry) {
    fprintf(out, entry->value ? " %s=" : " %s", entry->key);
    if (entry->value)
        show(out, entry->value, entry->size);
}

static void use_client(void) { kh_get(kh, "a callback may use the client", &(kh_entry){0}); }

static void on_epoch(void *arg, const kh_epoch_change *change) {
    (void)arg;
    use_client();
    printf("! epoch %s\n", kh_may_have_lost(change, written_key, written) ? "lost" : "kept");
}

static void on_lost(void *out) { fputs("! lost\n", out); }

static void on_change(void *out, const kh_change *change) {
    if (change->error) {
        fprintf(out, "! refused %.*s\n", (int)strcspn(change->error, ":"), change->error);
        return;
    }
    use_client();
    fputs(change->snapshot ? "! snapshot" : "! change", out);
    for (size_t i = 0; i < change->count; i++)
        show_entry(out, &change->entries[i]);
    fputs("\n", out);
}

static void show_leader(FILE *out, const kh_leader *leader) {
    if (!leader->value) {
        fputs("none", out);
        return;
    }
    fprintf(out, "%" PRIu64 " ", leader->token);
    show(out, leader->value, leader->size);
}

static void on_leader(void *out, const kh_leader *leader, const char *error) {
    if (error) {
        on_change(out, &(kh_change){.error = error});
        return;
    }
    use_client();
    fputs("! leader ", out);
    show_leader(out, leader);
    fputs("\n", out);
}

static void on_value(void *out, const kh_entry *entry) {
    use_client();
    fputs("! value ", out);
    show(out, entry->value, entry->size);
    fputs("\n", out);
}

static kh_status put_many(char *text, const kh_options *options, kh_result *result) {
    kh_step *steps = calloc(strlen(text) + 1, sizeof *steps);
    size_t count = 0;
    for (char *key = strtok(text, ","); key; key = strtok(NULL, ",")) {
        char *mark = key + strcspn(key, "=@");
        if (*mark == '=')
            steps[count++] = (kh_step){.key = key, .value = mark + 1, .size = unescape(mark + 1)};
        else if (*mark == '@')
            steps[count++] = (kh_step){.key = key, .action = KH_IF_MODIFIED, .modified = strtoull(mark + 1, NULL, 10)};
        else
            steps[count++] = (kh_step){.key = key, .action = KH_DELETE};
        *mark = '\0';
    }
    kh_status status = kh_put_many(kh, steps, count, options, result);
    free(steps);
    return status;
}

static kh_status run_write(FILE *out, char **word) {
    char **option = &word[is(word[0], "delete") || is(word[0], "many") ? 2 : is(word[0], "swap") ? 4 : 3];
    const char *number = option[is(*option, "fenced")];
    kh_options options = {.sequence = number ? strtoull(number, NULL, 10) : 0,
                          .lease = is(*option, "leased") ? held : NULL,
                          .fence = is(*option, "fenced") ? held : NULL,
                          .producer = *producer ? producer : NULL};
    kh_result result;
    kh_status status;
    if (is(word[0], "put"))
        status = kh_put(kh, word[1], word[2], unescape(word[2]), &options, &result);
    else if (is(word[0], "swap"))
        status =
            kh_compare_and_set(kh, word[1], strtoull(word[3], NULL, 10), word[2], unescape(word[2]), &options, &result);
    else if (is(word[0], "many"))
        status = put_many(word[1], &options, &result);
    else if (is(word[0], "delete"))
        status = kh_delete(kh, word[1], &options, &result);
    else
        status = kh_add(kh, word[1], atoll(word[2]), &options, &result);
    snprintf(written_key, sizeof written_key, "%s", word[1]);
    written = result.stamp;
    if (is(word[0], "add"))
        fprintf(out, "%" PRId64, result.counter);
    else
        fputs(result.succeeded ? "ok" : "no", out);
    fputs(result.duplicate ? " duplicate" : "", out);
    return status;
}

static kh_status run(FILE *out, char **word) {
    kh_status status = KH_OK;
    kh_entry entry = {0};
    kh_known known;
    uint64_t sequence = 0;
    if (is(word[0], "get")) {
        status = kh_get(kh, word[1], &entry);
        show(out, entry.value, entry.size);
    } else if (is(word[0], "modified")) {
        status = kh_get(kh, word[1], &entry);
        fprintf(out, "%" PRIu64, entry.modified);
    } else if (is(word[0], "list")) {
        fputs("entries", out);
        status = kh_list(kh, word[1], show_entry, out);
    } else if (is(word[0], "sequence")) {
        status = *producer ? kh_last_sequence_of(kh, producer, &sequence) : kh_last_sequence(kh, &sequence);
        fprintf(out, "%" PRIu64, sequence);
    } else if (is(word[0], "as")) {
        snprintf(producer, sizeof producer, "%s", word[1]);
        fputs("ok", out);
    } else if (is(word[0], "stamp")) {
        fprintf(out, "%" PRIu64 " %" PRIu64, kh_newest_stamp(kh).epoch, kh_newest_stamp(kh).index);
    } else if (is(word[0], "lease")) {
        if ((status = kh_lease_keep(kh, atoi(word[1]), &held)) == KH_OK)
            kh_on_lost(held, on_lost, stdout);
        fputs("ok", out);
    } else if (is(word[0], "lock")) {
        int64_t wait_ms = is(word[3], "wait") ? KH_FOREVER : atoi(word[3]);
        if ((status = kh_lock(kh, word[1], atoi(word[2]), wait_ms, &held)) == KH_OK) {
            kh_on_lost(held, on_lost, stdout);
            fprintf(out, "%" PRIu64, kh_lock_token(held));
        }
    } else if (is(word[0], "lead")) {
        if ((status = kh_lock_with_value(kh, word[1], word[3], unescape(word[3]), atoi(word[2]), KH_FOREVER, &held)) ==
            KH_OK) {
            kh_on_lost(held, on_lost, stdout);
            fprintf(out, "%" PRIu64, kh_lock_token(held));
        }
    } else if (is(word[0], "leader")) {
        kh_leader leader;
        status = kh_get_leader(kh, word[1], &leader);
        show_leader(out, &leader);
        kh_leader_free(&leader);
    } else if (is(word[0], "observe")) {
        kh_watch_leader(kh, word[1], on_leader, stdout);
        fputs("ok", out);
    } else if (is(word[0], "remaining")) {
        fprintf(out, "%" PRId64, kh_remaining_ms(held));
    } else if (is(word[0], "release")) {
        kh_release(held);
        fputs("ok", out);
    } else if (is(word[0], "watch")) {
        kh_watch(kh, word[1], &(kh_watch_options){.on_change = on_change, .arg = stdout, .prefix = true});
        fputs("ok", out);
    } else if (is(word[0], "follow")) {
        kh_follow_options options = {.on_change = on_value, .arg = stdout, .file = word[2], .refresh_ms = 3600000};
        follower = kh_follow(kh, word[1], &options);
        fputs("ok", out);
    } else if (is(word[0], "known") && !kh_last_known(follower, &known)) {
        fputs("nothing", out);
    } else if (is(word[0], "known") && kh_last_known(follower, &known)) {
        fputs(known.lost ? "lost " : "", out);
        show(out, known.value, known.size);
        fprintf(out, known.age_ms == KH_FOREVER ? " undated" : " %" PRId64, known.age_ms);
    } else if (is(word[0], "fork")) {
        int failed = 0;
        for (pid_t child = fork(); child && waitpid(child, &failed, WNOHANG) == 0;)
            kh_poll(kh, 20);
        fputs(failed ? "the child failed" : "ok", out);
    } else if (is(word[0], "exit")) {
        kh_release(held);
        kh_close(kh);
        _exit(0);
    } else {
        status = run_write(out, word);
    }
    kh_entry_free(&entry);
    return status;
}

static void answer(char *line) {
    char *word[6], *text;
    size_t size;
    line[strcspn(line, "\n")] = '\0';
    for (size_t i = 0; i < 6; i++)
        word[i] = strsep(&line, " ");
    FILE *out = open_memstream(&text, &size);
    kh_status status = run(out, word);
    fclose(out);
    if (status == KH_OK) {
        printf("= %s\n", text);
    } else if (status == KH_REFUSED) {
        printf("= refused %s\n", kh_refusal(kh));
    } else {
        fprintf(stderr, "%s\n", kh_error(kh));
        puts(status == KH_UNKNOWN ? "= unknown" : "= unavailable");
    }
    free(text);
}

int main(int argc, char **argv) {
    char error[KH_ERROR_SIZE] = "usage: driver PRODUCER TIMEOUT_MS", *line = NULL;
    const char *heartbeat = getenv("HEARTBEAT_MS");
    if (argc == 3)
        kh = kh_open(&(kh_config){.endpoints = getenv("GIVEN_ENDPOINTS"),
                                  .producer = argv[1],
                                  .timeout_ms = atoi(argv[2]),
                                  .on_epoch = on_epoch,
                                  .heartbeat_ms = heartbeat ? atoi(heartbeat) : 0},
                     error);
    if (!kh || (getenv("THEN_GO_TO") && chdir(getenv("THEN_GO_TO")) != 0)) {
        fprintf(stderr, "%s\n", error);
        return 1;
    }
    setvbuf(stdout, NULL, _IOLBF, 0);
    for (size_t room = 0;; answer(line)) {
        /* No command waits in stdin's buffer, since each comes after the answer to the last. */
        while (poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0) == 0)
            kh_poll(kh, 20);
        if (getline(&line, &room, stdin) < 0)
            break;
    }
    free(line);
    kh_close(kh);
}
