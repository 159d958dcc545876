/* What the library's files share.
 *
 *   client.c   configuration, and the loop that drives calls and tasks
 *   call.c     getting one request answered: checksums, failover and rising stamps
 *   route.c    where a call goes next, how long it waits there, and when a refusal has become the group's
 *   endpoints.c  their list, and the one group that it stands for
 *   roster.c   the addresses that it learns, and which endpoint is next
 *   hosts.c    which of a name's addresses is next
 *   handshakes.c  how much longer a connection is kept while the link is full
 *   tls.c      the client's files, and what a failed handshake means
 *   process.c  what a fork leaves to the child
 *   json.c     the API's numbers and bytes
 *   keys.c     reads and writes
 *   lease.c, watch.c, follow.c, leader.c, epoch.c   a kind of task each */
#ifndef KEELHAUL_INTERNAL_H
#define KEELHAUL_INTERNAL_H

#include <cJSON.h>
#include <curl/curl.h>
#include <sys/types.h>

#include "keelhaul.h"

#pragma GCC visibility push(hidden)

/* Above any that a group takes, and small enough that a replica reads the request before it says so. */
enum { MAX_VALUE = 2 << 20 };

/* A replica says something so often, until a watch is current. */
enum { BEAT_MS = 500 };

/* What a second copy of a request would do. A stream is harmless too, and has no deadline. A probe asks one endpoint,
 * once, for its group. */
enum kind { HARMLESS, NUMBERED_WRITE, PLAIN_WRITE, STREAM, PROBE };

enum failure {
    LOST,     /* The replica may have run the request. */
    SILENT,   /* The same, after a timeout. */
    UNSENT,   /* It cannot have had all of it. */
    DECLINED, /* It did not run it, and never will. */
    CROWDED,  /* The same, for want of room just then. The others probably have none either. */
    BUSY,     /* The same, and that has lasted. */
    /* It will not deal with this client. If most say so, that is the group's refusal. */
    CERTIFICATE,
    REVOKED,
    OTHER_GROUP,
};

struct outcome {
    kh_status status;
    char refusal[32], message[KH_ERROR_SIZE];
};

enum { HOST_SIZE = 46, MAX_SHUNNED = 24 };

/* An IP address of an endpoint's name, which has failed. */
struct shunned {
    char url[128], host[HOST_SIZE];
};

/* Of a new connection with TLS. */
struct handshake {
    enum { NO_HANDSHAKE, CONNECTING, SECURING, SECURED, YIELDED } step;
    int socket;
    int64_t looked, took, grace;
};

/* One copy of a request, to one replica. Times are those of khi_now. */
struct attempt {
    CURL *transfer; /* NULL once it has ended */
    struct curl_slist *headers;
    size_t endpoint;
    char host[HOST_SIZE]; /* the endpoint's IP address, once that is known */
    bool passed_over;     /* a shunned one */
    bool misled;          /* onto an old connection to a shunned one */
    struct handshake handshake;
    kh_stamp seen;
    char tie[17]; /* by which a reply names the request */
    bool sent;
    int64_t began, heard, asked, answered; /* `asked` is when it was sent, and `answered` when a reply began. */
    int64_t length;                        /* of the body */
    int local_port, unacknowledged;        /* of its socket, as last seen */
    bool departed;                         /* All of the request has left this machine. */
    long status;
    char *received; /* of which a watch has taken the first `taken` bytes, in so many `lines` */
    size_t size, taken;
    size_t lines_end; /* where the last whole line ends */
    bool paused;      /* until the watch has taken more */
    uint64_t lines;
    uint64_t quiet_lines; /* which had no news */
    bool doubted;         /* A call has found its replica silent, and it has heard nothing since that began. */
    bool current;         /* It has had a heartbeat, and from then on hears less. */
    char trouble[CURL_ERROR_SIZE];
};

/* A request on its way round the replicas. It begins zeroed, and can be started again once it has been cleared. */
struct call {
    enum { IDLE, RUNNING, ENDED } state;
    struct call *next; /* among those running */
    kh_client *client;
    const char *name;
    cJSON *request, *reply;
    enum kind kind;
    bool in_doubt; /* a copy of a write may apply */
    bool connects_anew;
    /* A call that stays is only marked overdue where another would move on. Its owner then starts a second. */
    bool stays, overdue;
    bool yields; /* On a full link, such a second waits once for the first, before it makes a handshake. */
    size_t failures, silences;
    size_t pauses, waits;    /* at a replica that was CROWDED; and in an overload, with no retry to spare */
    enum failure failure;    /* the latest */
    bool *refusers;          /* by endpoint, or NULL */
    int64_t shut_out_since;  /* by most of them, or zero */
    struct outcome shut_out; /* in their latest words */
    int64_t began, deadline, retry_at;
    struct attempt attempt;
    struct outcome outcome;
};

/* Work that goes on between the program's calls. It is the first member of what it stands for. */
struct task {
    struct task *next;
    kh_client *client;
    struct call call;
    bool closed; /* It is freed once no callback is running. */
    /* Any of these may be NULL. */
    void (*work)(struct task *);   /* runs at every turn, even within a callback, so it must call none */
    void (*report)(struct task *); /* runs at every turn outside callbacks, and may call them */
    void (*clear)(struct task *);
};

/* What a producer's next write must follow. */
struct producer {
    struct producer *next;
    uint64_t known;
    /* A program may ask for its sequence and not go back, so this holds until a write goes back, or is refused. */
    uint64_t written;
    char name[];
};

/* Addresses are host:port, with commas. */
struct roster {
    char *given, *given_group, *members, *file;
    char *saved;         /* what the file holds, or NULL */
    int64_t save_at;     /* after a failure */
    uint64_t succession; /* of the latest site that has answered: how many came before it */
    unsigned checksum;   /* of the members' list, as the group last sent it */
    bool learns, secure;
    bool direct;   /* A member's own address is known to work. */
    size_t spares; /* follow the usual endpoints in the client's urls */
    size_t misses, last_usual, spare_turn;
};

struct kh_client {
    char **urls;
    struct roster roster;
    struct shunned shunned[MAX_SHUNNED]; /* a ring, which has taken so many `shunnings` */
    size_t shunnings;
    size_t endpoints, home; /* Home gets every request, until it fails one. */
    size_t silences;        /* attempts that have timed out since the last answer */
    size_t owed_answers;    /* for the calls that it has repeated in an overload */
    int64_t usual_wait, last_wait;
    int64_t quickest_connect, quickest_handshake;
    int64_t grace, grace_until; /* from the latest handshake */
    struct census *census;      /* while one is under way */
    char *ca, *cert, *key, *producer;
    struct producer *producers;
    int64_t timeout, heartbeat;
    unsigned seed;

    pid_t process; /* that made the transfers */
    CURLM *transfers;
    ino_t *sockets; /* the inode of the client's latest socket at each of so many `descriptors`, or zero */
    size_t descriptors;
    struct call *calls;
    struct task *tasks;
    int watched_locks;
    bool reporting;
    bool unreported; /* A watch has lines left for the next turn. */

    kh_stamp stamp;
    kh_stamp untold;    /* the last stamp before the epochs that on_epoch is yet to hear of, or zero */
    char *group, *seal; /* header lines that show a replica what the client has seen */
    struct outcome last;
};

static inline int64_t khi_min(int64_t a, int64_t b) { return a < b ? a : b; }
static inline int64_t khi_max(int64_t a, int64_t b) { return a > b ? a : b; }
static inline bool khi_before(kh_stamp a, kh_stamp b) {
    return a.epoch < b.epoch || (a.epoch == b.epoch && a.index < b.index);
}

/* client.c */

/* Milliseconds on a clock that cannot be set, and that runs on while the machine is suspended. */
int64_t khi_now(void);
/* Adds a zeroed task of some size to the client. */
void *khi_new_task(kh_client *client, size_t size);
/* Drives the client until a call has ended, and makes its outcome the client's last. */
kh_status khi_await(struct call *call);
/* A whole call. It takes the request, and the caller deletes the reply. */
kh_status khi_ask(kh_client *client, const char *name, cJSON *request, enum kind kind, cJSON **reply);

/* call.c */

/* It takes the request. */
void khi_start(struct call *call, kh_client *client, const char *name, cJSON *request, enum kind kind, int64_t timeout);
void khi_clear(struct call *call);
/* Ends a call with a refusal, or with "" for want of an answer. */
void khi_give_up(struct call *call, const char *refusal, const char *cause);
/* Makes a call do without an endpoint for now. The cause names that. */
void khi_fail_at(struct call *call, size_t endpoint, enum failure failure, const char *cause);
void khi_keep_header(char **line, const char *name, const char *value);
/* Gives up on the present attempt. */
void khi_retry(struct call *call, const char *cause);
/* Gives up on an attempt that is the parent process's, without touching it. */
void khi_disown(struct call *call);
/* Begins the attempts that are due, waits for the network for at most so long, and takes in what has come. */
void khi_drive_calls(kh_client *client, int wait_ms);
void khi_observe(kh_client *client, kh_stamp stamp, const char *seal);
__attribute__((format(printf, 4, 5))) kh_status khi_fail(struct outcome *outcome, kh_status status, const char *refusal,
                                                         const char *format, ...);

/* route.c */

int64_t khi_patience(const struct call *call, int64_t at_first);
/* Give the wait only if it was for the path and the group alone, and else -1. */
void khi_answered(struct call *call, int64_t waited);
/* Returns whether a refusal by most endpoints has now lasted. */
bool khi_move_on(struct call *call, size_t endpoint, enum failure failure);

/* endpoints.c */

bool khi_take_endpoints(kh_client *client, const char *endpoints, char *error);
bool khi_take_group(kh_client *client, const char *group, char *error);
/* Goes on finding out which group the client belongs to. Returns whether calls may be sent. */
bool khi_find_group(kh_client *client);
bool khi_take_answer(struct call *probe, const char *group, const char *members);
void khi_end_census(kh_client *client);

/* roster.c */

/* It must follow the taking of the endpoints and the group. */
bool khi_open_roster(kh_client *client, const char *file, bool learns);
void khi_close_roster(kh_client *client);
void khi_leave_home(kh_client *client);
/* Whether a reply, or a line of a watch, is of an earlier site than one that has answered. */
bool khi_is_succeeded(const kh_client *client, const cJSON *reply);
/* Takes note of an answer, or a line of a watch, that has been checked. It may renumber the endpoints. */
void khi_heard_from(struct call *call, const cJSON *reply);
const char *khi_setting(const char *given, const char *variable);
/* A copy of a path that outlasts a change of directory, as when the program becomes a daemon. */
char *khi_absolute(const char *path);
/* After a power cut, the file has its old content or the new. It follows a link, and spares a device.
 * A failure sets errno. */
bool khi_replace_file(const char *file, const char *head, const char *rest, size_t size);

/* hosts.c */

/* For CURLOPT_OPENSOCKETFUNCTION, with the call. */
curl_socket_t khi_open_socket(void *arg, curlsocktype purpose, struct curl_sockaddr *to);
/* Returns whether an IP address is not shunned. It is then the attempt's. */
bool khi_may_use(struct call *call, const char *host);
void khi_shun(const struct call *call);
/* Ends the shunning of the attempt's address, or of all that its endpoint has. */
void khi_forgive(const struct call *call, bool all);

/* handshakes.c */

void khi_begin_handshake(struct call *call, int socket);
/* Times the attempt's handshake, if one is under way. It is for every turn. */
void khi_note_handshake(struct call *call, int64_t now);
/* For CURLOPT_SSL_CTX_FUNCTION, with a call that yields. libcurl calls it once TCP has connected. */
CURLcode khi_yield(CURL *transfer, void *context, void *arg);
/* What the latest handshake has earned. It is zero unless the link is full. */
int64_t khi_link_grace(const kh_client *client, int64_t now);
/* Lengthens an attempt's patience by its grace. */
int64_t khi_with_grace(const struct call *call, int64_t patience, int64_t now);

/* tls.c */

bool khi_take_files(kh_client *client, const kh_config *config, char *error);
/* Says what libcurl's failure of an attempt means, and may reword its trouble. */
enum failure khi_explain(struct call *call, CURLcode code);

/* process.c */

bool khi_open_transfers(kh_client *client);
/* For CURLOPT_SOCKOPTFUNCTION, with the client. */
int khi_note_socket(void *arg, curl_socket_t socket, curlsocktype purpose);
bool khi_owns_socket(const kh_client *client, int descriptor);
/* It must come before any use of the transfers, if the program may have run since the last. */
void khi_part_from_parent(kh_client *client);

/* departures.c */

/* Counts bytes that have left since it was last called as a sign of the replica. */
void khi_note_departures(struct call *call, int64_t now);
/* Likewise for bytes that have arrived, which TLS shows only once a record is whole. */
void khi_note_arrivals(struct call *call, int64_t now);
/* Once closed, the attempt's socket would go on sending, and take the link from the next attempt. */
void khi_drop_unsent(const struct call *call);

/* lease.c */

cJSON *khi_with_lease(cJSON *request, const kh_lease *lease);
cJSON *khi_with_fence(cJSON *request, const kh_lease *lock);

/* epoch.c */

bool khi_announce_epochs(kh_client *client, const kh_config *config);

/* json.c. A request that could not get a field becomes NULL, and stays so. A field that is missing reads as zero. */

cJSON *khi_with(cJSON *object, const char *name, cJSON *item);
cJSON *khi_with_text(cJSON *object, const char *name, const char *text);
cJSON *khi_with_number(cJSON *object, const char *name, uint64_t number);
cJSON *khi_with_signed(cJSON *object, const char *name, int64_t number);
cJSON *khi_with_stamp(cJSON *object, const char *name, kh_stamp stamp);
cJSON *khi_with_value(cJSON *object, const void *value, size_t size);
/* Copies the key of an entry in a reply, in whichever form it has. */
cJSON *khi_with_key_of(cJSON *object, const char *name, const cJSON *entry);

#define khi_field cJSON_GetObjectItemCaseSensitive
const char *khi_text(const cJSON *object, const char *name);
bool khi_is(const cJSON *object, const char *name, const char *text);
bool khi_flag(const cJSON *object, const char *name);
uint64_t khi_number(const cJSON *object, const char *name);
kh_stamp khi_stamp(const cJSON *object);
/* These two copy, and fail if memory runs out. */
char *khi_bytes(const cJSON *object, const char *name, size_t *size);
bool khi_entry(const cJSON *object, kh_entry *entry);

#pragma GCC visibility pop
#endif
