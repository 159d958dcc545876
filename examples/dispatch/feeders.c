/* A controller of some feeders: ./feeders FIRST LAST. docs/CONTROLLERS.md explains it. */
#include <keelhaul.h>
#include <stdio.h>
#include <stdlib.h>

enum { MOST = 1000 };

static int first, last;

static void fail_on(const char *error) {
    if (error) {
        fprintf(stderr, "%s\n", error);
        exit(1);
    }
}

static void report_leader(void *arg, const kh_leader *leader, const char *error) {
    (void)arg;
    fail_on(error);
    printf("leader %s\n", leader->value ? leader->value : "none");
}

static void apply_setpoints(void *kh, const kh_change *change) {
    static kh_step acks[MOST];
    static char keys[MOST][32];
    size_t count = 0;
    fail_on(change->error);
    for (size_t i = 0; i < change->count && count < MOST; i++) {
        const kh_entry *entry = &change->entries[i];
        int number;
        if (!entry->value || sscanf(entry->key, "setpoints/%9d", &number) != 1 || number < first || number > last)
            continue;
        snprintf(keys[count], sizeof keys[count], "acks/%d", number);
        acks[count] = (kh_step){.key = keys[count], .value = entry->value, .size = entry->size};
        count++;
    }
    if (count == 0)
        return;
    printf("applying %zu setpoints, from %s\n", count, (const char *)acks[0].value);
    if (kh_put_many(kh, acks, count, NULL, NULL) != KH_OK) /* The dispatcher sees that these are silent. */
        printf("trouble: %s\n", kh_error(kh));
}

int main(int argc, char **argv) {
    char error[KH_ERROR_SIZE] = "usage: feeders FIRST LAST";
    kh_client *kh = argc == 3 ? kh_open(NULL, error) : NULL;
    fail_on(kh ? NULL : error);
    first = atoi(argv[1]);
    last = atoi(argv[2]);
    setvbuf(stdout, NULL, _IOLBF, 0);
    kh_watch_options options = {.on_change = apply_setpoints, .arg = kh, .prefix = true};
    if (!kh_watch(kh, "setpoints/", &options) || !kh_watch_leader(kh, "dispatch", report_leader, NULL))
        fail_on("out of memory");
    for (;;)
        kh_poll(kh, 1000);
}
