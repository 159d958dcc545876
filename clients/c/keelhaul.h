/* A client for Keelhaul, the replicated coordination service. The guide is docs/CONTROLLERS.md in its repository.
 *
 * A call moves from replica to replica until it is answered or its time is up. It is never answered from a state older
 * than one that the client has seen.
 *
 * A client is for one thread at a time, and only libcurl starts others, to look up names. Leases are renewed, and
 * callbacks run, while the program is in kh_poll or in a call that waits for the group. So call kh_poll wherever you
 * would sleep. A callback may call anything but kh_close, and other callbacks wait until it returns. What it is given
 * lasts until then.
 *
 * After fork() or daemon(), a client, its watchers and its followers go on in both processes. Leases and locks stay the
 * parent's: to the child they are lost, and kh_release only frees them.
 *
 * Keys and names are UTF-8, and values are any bytes. The library copies what it keeps. */
#ifndef KEELHAUL_H
#define KEELHAUL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct kh_client kh_client;
typedef struct kh_lease kh_lease;
typedef struct kh_watcher kh_watcher;
typedef struct kh_follower kh_follower;
typedef struct kh_observer kh_observer;

typedef enum {
    KH_OK,
    KH_REFUSED,     /* The answer is no, and nothing changed. kh_refusal says why. */
    KH_UNAVAILABLE, /* No answer came in time, or memory ran out. A write to keys never applies. */
    KH_UNKNOWN      /* A write may have applied, or may yet, at most once. Repeat it only if it has a sequence. */
} kh_status;

#define KH_FOREVER INT64_MAX
#define KH_ERROR_SIZE 512

/* Where a group stood. */
typedef struct {
    uint64_t epoch; /* rises at each reset, the only way that confirmed data can be lost */
    uint64_t index; /* rises by one for each request that changes a key, and jumps at a new epoch */
} kh_stamp;

/* ---- Clients ---- */

/* The group has been through a blackout, a restore or a reset. */
typedef struct {
    kh_stamp before, after; /* the last stamp that the client saw before it, and one since */
    const void *records;    /* for kh_may_have_lost */
} kh_epoch_change;

/* Whether a write to a key without a lease, confirmed with this stamp, may be gone. */
bool kh_may_have_lost(const kh_epoch_change *change, const char *key, kh_stamp written);

/* Any field may be left zero. Each of endpoints, ca, cert, key, group and members_file then comes from its own
 * variable: $KEELHAUL_ENDPOINTS, $KEELHAUL_CACERT, $KEELHAUL_CERT, $KEELHAUL_KEY, $KEELHAUL_GROUP and
 * $KEELHAUL_MEMBERS_FILE. */
typedef struct {
    /* Every replica's host:port, with commas. The client learns the addresses of new members, or from a gateway the
     * others. */
    const char *endpoints;
    /* PEM files: the certificate of the group's authority, the client's, and its key. With none, it is plain text. */
    const char *ca, *cert, *key;
    /* The name under which the group remembers this controller's latest sequence. */
    const char *producer;
    /* When a call gives up. The default is 10 s. */
    int timeout_ms;
    /* Called shortly after the first reply from a new epoch. */
    void (*on_epoch)(void *arg, const kh_epoch_change *change);
    void *arg;
    /* The group's id, as `keelhaul init` prints it. The client then uses no other. Without it, the client belongs to
     * the group that most endpoints are of, among those that TLS trusts. */
    const char *group;
    /* Where the addresses that it has learnt outlive the program, with the id of their group. The file counts only with
     * the same endpoints and group. Its failures go to stderr. */
    const char *members_file;
    /* Learn no addresses, which spares a client behind a proxy its attempts at them. It is off so that a client
     * outlives its first replicas. See journal/clients/clients-follow-their-group.md. */
    bool only_endpoints;
    /* For how long a quiet watch hears nothing, from 500 to 60,000. The default is 5 s. It leaves a replica that hangs
     * 0.7 s after that, or as soon as a call finds it silent. */
    int heartbeat_ms;
} kh_config;

/* Makes a client, which connects when it is first used. On failure it returns NULL, and says why in `error`. */
kh_client *kh_open(const kh_config *config, char error[KH_ERROR_SIZE]);

/* Frees a client with its watchers, followers and leases. The leases then run out. */
void kh_close(kh_client *client);

/* Sleeps, while it renews leases and runs callbacks. With 0 it does what is due: then call it ten times a second. */
void kh_poll(kh_client *client, int64_t ms);

/* Why the last call failed, in words. */
const char *kh_error(const kh_client *client);

/* Why the last call was refused, such as "denied", "fenced" or "lease_ended". Empty if it was not. It is "certificate"
 * if most endpoints and the client cannot agree on TLS certificates, and "other_group" if the endpoints are of
 * different groups, or most are not of the one that the client was given or met first. */
const char *kh_refusal(const kh_client *client);

/* The newest stamp that the client has seen. */
kh_stamp kh_newest_stamp(const kh_client *client);

/* ---- Reads ---- */

/* A key and what it holds. A NUL follows each, which its size does not count. */
typedef struct {
    char *key;
    size_t key_size;
    char *value; /* NULL if the key does not exist */
    size_t size;
    uint64_t modified; /* the index of its last write, for kh_compare_and_set */
} kh_entry;

/* Reads what a key holds now. Give the entry to kh_entry_free afterwards. */
kh_status kh_get(kh_client *client, const char *key, kh_entry *entry);
void kh_entry_free(kh_entry *entry);

/* Visits the keys that begin with a prefix, in order, as they were at one moment. It may fail after some. */
kh_status kh_list(kh_client *client, const char *prefix, void (*visit)(void *arg, const kh_entry *entry), void *arg);

/* ---- Writes. Their `options` and `result` may be NULL. ---- */

typedef struct {
    /* From 1. With it a write applies once, however often it is repeated, even by a later run of the program. Have one
     * such write under way at a time, each with a higher sequence than the last. It needs a producer. */
    uint64_t sequence;
    /* The keys that are put end with this lease. */
    const kh_lease *lease;
    /* From kh_lock. The write is refused as "fenced" unless the group finds that lock still held. */
    const kh_lease *fence;
    /* In place of kh_config.producer, so that one process can speak for many devices. Each has its own sequence. */
    const char *producer;
} kh_options;

typedef struct {
    kh_stamp stamp;  /* where the group stood once the write had applied */
    bool duplicate;  /* its sequence had applied before, and the other fields are those of the first answer */
    bool succeeded;  /* false if a compare-and-set or kh_put_many found a key changed, or a delete found none */
    int64_t counter; /* the sum, after an add */
} kh_result;

kh_status kh_put(kh_client *client, const char *key, const void *value, size_t size, const kh_options *options,
                 kh_result *result);

/* Writes a key if its kh_entry.modified is still this; 0 means that it must not exist. */
kh_status kh_compare_and_set(kh_client *client, const char *key, uint64_t modified, const void *value, size_t size,
                             const kh_options *options, kh_result *result);

typedef enum {
    KH_PUT,
    KH_DELETE,
    KH_IF_MODIFIED /* Nothing changes unless the key's kh_entry.modified is still this. */
} kh_action;

typedef struct {
    const char *key;
    const void *value; /* for KH_PUT, with its size */
    size_t size;
    kh_action action;
    uint64_t modified;
} kh_step;

/* Writes some keys and deletes others, from 1 to 1,000 in all, at one index. A watch gets them as one change. */
kh_status kh_put_many(kh_client *client, const kh_step *steps, size_t count, const kh_options *options,
                      kh_result *result);

kh_status kh_delete(kh_client *client, const char *key, const kh_options *options, kh_result *result);

/* Adds to a key that holds a decimal number, or is missing. */
kh_status kh_add(kh_client *client, const char *key, int64_t delta, const kh_options *options, kh_result *result);

/* Reads the producer's latest sequence that has applied, or 0. A write with the next may be on its way.
 * If the group has lost the latest that this client knew, writes are refused as "sequence_lost" until this call. */
kh_status kh_last_sequence(kh_client *client, uint64_t *sequence);
kh_status kh_last_sequence_of(kh_client *client, const char *producer, uint64_t *sequence);

/* ---- Leases and locks ---- */

/* Gets a lease, and renews it three times in each TTL. */
kh_status kh_lease_keep(kh_client *client, int ttl_seconds, kh_lease **lease);

/* Queues for a lock, under a new lease. After `wait_ms`, which may be KH_FOREVER, it is refused as "locked". */
kh_status kh_lock(kh_client *client, const char *name, int ttl_seconds, int64_t wait_ms, kh_lease **lock);

/* The same, with a value that kh_get_leader shows anybody while the lock is held, such as the holder's name. */
kh_status kh_lock_with_value(kh_client *client, const char *name, const void *value, size_t size, int ttl_seconds,
                             int64_t wait_ms, kh_lease **lock);

/* The fencing token: each holder's is above that of all before it, across epochs too. It needs all 64 bits. */
uint64_t kh_lock_token(const kh_lease *lock);

/* For how long a lease or lock cannot run out. This reads the clock, so it is right even just after a pause.
 * Once it is 0 it stays so. If another client revokes the lease, that shows at the next renewal, and for a
 * lock as soon as its watch tells. */
int64_t kh_remaining_ms(const kh_lease *lease);

/* Asks for one call, when the time that remains has become 0. */
void kh_on_lost(kh_lease *lease, void (*on_lost)(void *arg), void *arg);

/* Ends and frees a lease or lock, held or lost, and deletes its keys. If the group does not answer, they go when it
 * runs out. */
void kh_release(kh_lease *lease);

/* A lock's holder, as the group sees it. One that has died leads until its TTL has run out. */
typedef struct {
    char *value; /* NULL if the lock is free, or the next holder is waiting out a new epoch. A NUL follows it. */
    size_t size;
    uint64_t token;
} kh_leader;

/* Reads who holds a lock. Give the leader to kh_leader_free afterwards. */
kh_status kh_get_leader(kh_client *client, const char *name, kh_leader *leader);
void kh_leader_free(kh_leader *leader);

/* Reports who holds a lock: soon, and after each change, through any outage. It skips a holder that has gone already.
 * It ends as kh_watch does, with a last call that has an error and no leader. It returns NULL if memory ran out. */
kh_observer *kh_watch_leader(kh_client *client, const char *name,
                             void (*on_leader)(void *arg, const kh_leader *leader, const char *error), void *arg);
void kh_unwatch_leader(kh_observer *observer);

/* ---- Watches ---- */

/* What one request did to the watched keys, or a snapshot of them. */
typedef struct {
    kh_stamp stamp;
    bool snapshot;           /* the entries are all the watched keys that exist: forget any others */
    const kh_entry *entries; /* one with a NULL value was deleted */
    size_t count;
    const char *error; /* if set, the watch has been refused, and this is its last call */
} kh_change;

typedef struct {
    void (*on_change)(void *arg, const kh_change *change);
    void *arg;
    bool prefix;    /* watch every key that begins with the given one */
    kh_stamp after; /* go on from here, with no snapshot */
} kh_watch_options;

/* Reports every change, once each and in order, through any outage. It begins with a snapshot. Another comes whenever
 * it cannot go on: it fell behind the group's history, or a new epoch may have lost what it has reported.
 * It ends with an error if it is denied, or once most endpoints have shut the client out for 10 s.
 * It returns at once, with NULL if memory ran out. */
kh_watcher *kh_watch(kh_client *client, const char *key, const kh_watch_options *options);
void kh_unwatch(kh_watcher *watcher);

/* ---- The last known value ---- */

/* Any field may be left zero. */
typedef struct {
    /* Gets the key when it is first read, and after a change. It skips values that have been replaced already, and
     * never gets one from the file. It is not called for a key that an epoch may have lost: see kh_known.lost. */
    void (*on_change)(void *arg, const kh_entry *entry);
    /* Told when a read or the file fails, or the key is lost. The follower keeps trying. The default writes to stderr.
     */
    void (*on_error)(void *arg, const char *message);
    void *arg;
    /* Where the last known value outlives the program. */
    const char *file;
    /* Between reads of a key that does not change, and so the usual bound on its age. The default is 10 s. */
    int refresh_ms;
} kh_follow_options;

/* Keeps up with a key, such as a setpoint. It returns at once, with NULL if memory ran out. */
kh_follower *kh_follow(kh_client *client, const char *key, const kh_follow_options *options);
void kh_unfollow(kh_follower *follower);

/* What a key held when the group last answered. It may have changed since. */
typedef struct {
    const char *value; /* NULL if the key did not exist. It lasts until the next call that waits or polls. */
    size_t size;
    kh_stamp stamp;
    int64_t age_ms; /* It was current at most so long ago. KH_FOREVER if the clock is behind the time in the file. */
    bool lost;      /* The group no longer has the key, and a new epoch may have lost it. The age then keeps growing. */
} kh_known;

/* Returns at once. False if the key has never been read. */
bool kh_last_known(const kh_follower *follower, kh_known *known);

#ifdef __cplusplus
}
#endif
#endif
