/* Lets the recorder use the C client. See ../libraries.go. The recorder's keys and values need no escapes. */
#include <inttypes.h>
#include <keelhaul.h>
#include <stdio.h>
#include <string.h>

static const char *truth(bool value) { return value ? "true" : "false"; }

static void end_with(kh_stamp at) {
    printf("\"epoch\":\"%" PRIu64 "\",\"index\":\"%" PRIu64 "\"}", at.epoch, at.index);
}

static void print_entry(void *count, const kh_entry *entry) {
    printf("%s{\"type\":\"%s\",\"key\":\"%s\",\"value\":\"%s\",\"modified\":\"%" PRIu64 "\"}",
           (*(int *)count)++ ? "," : "", entry->value ? "put" : "delete", entry->key, entry->value ? entry->value : "",
           entry->modified);
}

static void print_change(void *unused, const kh_change *change) {
    (void)unused;
    printf("{\"type\":\"%s\",\"events\":[", change->snapshot || change->error ? "state" : "change");
    for (int count = 0; (size_t)count < change->count;)
        print_entry(&count, &change->entries[count]);
    printf("],");
    end_with(change->stamp);
    fflush(stdout);
}

static kh_status read_keys(kh_client *kh, const char *key, bool prefix) {
    int count = 0;
    kh_entry entry = {0};
    printf("\"entries\":[");
    kh_status status = prefix ? kh_list(kh, key, print_entry, &count) : kh_get(kh, key, &entry);
    if (entry.value)
        print_entry(&count, &entry);
    kh_entry_free(&entry);
    printf("],");
    return status;
}

static kh_status run(kh_client *kh, const char *call, const char *key, uint64_t a, uint64_t b, const char *value,
                     kh_result *result) {
    static kh_lease *lock;
    kh_status status = KH_OK;
    if (!strcmp(call, "put")) {
        status = kh_put(kh, key, value, strlen(value), NULL, result);
    } else if (!strcmp(call, "compare-and-set")) {
        status = kh_compare_and_set(kh, key, b, value, strlen(value), NULL, result);
    } else if (!strcmp(call, "add")) {
        status = kh_add(kh, key, 1, &(kh_options){.sequence = a}, result);
    } else if (!strcmp(call, "delete")) {
        status = kh_delete(kh, key, NULL, result);
        printf("\"deleted\":\"%d\",", result->succeeded);
    } else if (!strcmp(call, "lock")) {
        if ((status = kh_lock(kh, key, (int)a, 10000, &lock)) == KH_OK)
            printf("\"token\":\"%" PRIu64 "\",", kh_lock_token(lock));
    } else if (!strcmp(call, "held")) {
        kh_poll(kh, 20);
        printf("\"held\":%s,", truth(kh_remaining_ms(lock) > 0));
    } else if (!strcmp(call, "unlock")) {
        kh_release(lock);
    } else {
        status = read_keys(kh, key, !strcmp(call, "list"));
    }
    return status;
}

int main(int argc, char **argv) {
    static char line[1 << 20];
    char error[KH_ERROR_SIZE], call[32], key[256];
    kh_client *kh = kh_open(&(kh_config){.producer = argv[argc - 1]}, error);
    if (!kh) {
        fprintf(stderr, "%s\n", error);
        return 1;
    }
    uint64_t a, b;
    for (int used; fgets(line, sizeof line, stdin) &&
                   sscanf(line, "%31s %255s %" SCNu64 " %" SCNu64 "%n", call, key, &a, &b, &used) == 4;) {
        if (!strcmp(call, "watch")) {
            kh_watch(kh, key, &(kh_watch_options){.on_change = print_change, .prefix = true, .after = {a, b}});
            kh_poll(kh, KH_FOREVER);
        }
        line[strcspn(line, "\n")] = 0;
        kh_result result = {0};
        printf("{");
        kh_status status = run(kh, call, key, a, b, line + used + 1, &result);
        if (status != KH_OK)
            printf("\"error\":\"%s\",", status == KH_REFUSED   ? kh_refusal(kh)
                                        : status == KH_UNKNOWN ? "unknown"
                                                               : "unavailable");
        if (result.duplicate)
            printf("\"first\":{\"index\":\"%" PRIu64 "\"},", result.stamp.index);
        printf("\"succeeded\":%s,\"value\":\"%" PRId64 "\",", truth(result.succeeded), result.counter);
        end_with(result.stamp.index && !result.duplicate ? result.stamp : kh_newest_stamp(kh));
        fflush(stdout);
    }
    kh_close(kh);
}
