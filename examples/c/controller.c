/* A field controller: ./controller NAME DIRECTORY. docs/CONTROLLERS.md explains it. */
#include <inttypes.h>
#include <keelhaul.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double seconds(void) {
    struct timespec now;
    timespec_get(&now, TIME_UTC);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static void apply_setpoint(void *arg, const kh_entry *entry) {
    (void)arg;
    printf("setpoint %s\n", entry->value ? entry->value : "none");
}

static void note_epoch(void *arg, const kh_epoch_change *change) {
    (void)arg;
    printf("epoch %" PRIu64 "\n", change->after.epoch);
}

/* Counts each line of the meter's log once. A line's number is its sequence, so the group knows where to go on. */
static kh_status report_readings(kh_client *kh, const char *path) {
    FILE *readings = fopen(path, "r");
    if (!readings) {
        perror(path);
        exit(1);
    }
    uint64_t counted, sequence = 0;
    kh_status status = kh_last_sequence(kh, &counted);
    char line[32];
    /* A hundred at a time, since the log may grow as fast as it is sent. Its last line may be half written. */
    while (status == KH_OK && sequence < counted + 100 && fgets(line, sizeof line, readings) && strchr(line, '\n'))
        if (++sequence > counted)
            status = kh_add(kh, "region/energy", atoll(line), &(kh_options){.sequence = sequence}, NULL);
    fclose(readings);
    return status;
}

/* Takes a turn at the switch that all controllers share. */
static kh_status operate_switch(kh_client *kh, const char *name) {
    kh_lease *lock;
    kh_status status = kh_lock(kh, "locks/switch", 3, KH_FOREVER, &lock);
    if (status != KH_OK)
        return status;
    status = kh_put(kh, "region/switched-by", name, strlen(name), &(kh_options){.fence = lock}, NULL);
    double now = seconds(), remaining = (double)kh_remaining_ms(lock) / 1000;
    if (status == KH_OK && remaining > 0.2) {
        printf("switching with token %" PRIu64 " at %.6f, safe for %.3f s\n", kh_lock_token(lock), now, remaining);
        kh_poll(kh, 100);
        printf("done with token %" PRIu64 " at %.6f\n", kh_lock_token(lock), seconds());
    }
    kh_release(lock);
    return status;
}

int main(int argc, char **argv) {
    if (argc != 3) {
        fprintf(stderr, "usage: controller NAME DIRECTORY\n");
        return 2;
    }
    const char *name = argv[1];
    char setpoint_key[256], online_key[256], setpoint_file[4096], readings[4096], error[KH_ERROR_SIZE];
    snprintf(setpoint_key, sizeof setpoint_key, "setpoints/%s", name);
    snprintf(online_key, sizeof online_key, "online/%s", name);
    snprintf(setpoint_file, sizeof setpoint_file, "%s/setpoint", argv[2]);
    snprintf(readings, sizeof readings, "%s/readings", argv[2]);
    setvbuf(stdout, NULL, _IOLBF, 0);

    kh_client *kh = kh_open(&(kh_config){.producer = name, .on_epoch = note_epoch}, error);
    if (!kh) {
        fprintf(stderr, "%s\n", error);
        return 1;
    }
    kh_follow_options options = {.on_change = apply_setpoint, .file = setpoint_file};
    kh_follower *setpoint = kh_follow(kh, setpoint_key, &options);
    while (setpoint) {
        kh_known known;
        if (kh_last_known(setpoint, &known) && known.value)
            printf("the setpoint was %s at most %.0f s ago\n", known.value, (double)known.age_ms / 1000);
        kh_lease *online;
        kh_status status = kh_lease_keep(kh, 10, &online);
        if (status == KH_OK)
            status = kh_put(kh, online_key, "", 0, &(kh_options){.lease = online}, NULL);
        while (status == KH_OK && kh_remaining_ms(online) > 0) {
            status = report_readings(kh, readings);
            if (status == KH_OK)
                status = operate_switch(kh, name);
            kh_poll(kh, 100);
        }
        kh_release(online);
        if (status != KH_OK) {
            printf("trouble: %s\n", kh_error(kh));
            kh_poll(kh, 1000);
        }
    }
    kh_close(kh);
    return 1;
}
