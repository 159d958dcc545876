/* Connections belong to the process that made them. A child of fork() or daemon() makes its own. */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "internal.h"

/* CURLMOPT_QUICK_EXIT, by its number, since the program may run on a later libcurl than it was built with. Without it,
 * 8.20 and later wait for a look-up when they close. Earlier ones refuse it. */
enum { QUICK_EXIT = CURLOPTTYPE_LONG + 21 };

bool khi_open_transfers(kh_client *client) {
    client->process = getpid();
    client->transfers = curl_multi_init();
    curl_multi_setopt(client->transfers, (CURLMoption)QUICK_EXIT, 1L);
    return client->transfers != NULL;
}

static ino_t inode_of(int descriptor) {
    struct stat about;
    return fstat(descriptor, &about) == 0 && S_ISSOCK(about.st_mode) ? about.st_ino : 0;
}

int khi_note_socket(void *arg, curl_socket_t socket, curlsocktype purpose) {
    (void)purpose;
    kh_client *client = arg;
    size_t count = (size_t)socket + 1;
    if (count > client->descriptors) {
        ino_t *grown = realloc(client->sockets, count * sizeof *grown);
        if (!grown)
            return CURL_SOCKOPT_ERROR;
        memset(grown + client->descriptors, 0, (count - client->descriptors) * sizeof *grown);
        client->sockets = grown;
        client->descriptors = count;
    }
    client->sockets[socket] = inode_of(socket);
    return fcntl(socket, F_SETFD, FD_CLOEXEC) == 0 ? CURL_SOCKOPT_OK : CURL_SOCKOPT_ERROR;
}

/* The program may have closed a descriptor, and used its number again. */
bool khi_owns_socket(const kh_client *client, int descriptor) {
    return client->sockets[descriptor] != 0 && client->sockets[descriptor] == inode_of(descriptor);
}

/* libcurl's handles are abandoned. To free them would end the parent's TLS sessions, and wait for its threads. */
void khi_part_from_parent(kh_client *client) {
    if (client->process == getpid())
        return;
    for (size_t i = 0; i < client->descriptors; i++)
        if (khi_owns_socket(client, (int)i))
            close((int)i);
    client->descriptors = 0;
    khi_open_transfers(client); /* If that fails, so does each call. */
    for (struct call *call = client->calls; call; call = call->next)
        khi_disown(call);
}
