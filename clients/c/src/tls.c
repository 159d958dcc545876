#include <errno.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509_vfy.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "internal.h"

static bool take_file(char **kept, const char *path, const char *variable, char *error) {
    path = khi_setting(path, variable);
    if (!path || !*path)
        return true;
    if (access(path, R_OK) != 0) {
        snprintf(error, KH_ERROR_SIZE, "cannot read %s: %s", path, strerror(errno));
        return false;
    }
    return (*kept = khi_absolute(path)) != NULL;
}

static int note_question(char *passphrase, int size, int writing, void *asked) {
    (void)passphrase, (void)size, (void)writing;
    *(bool *)asked = true;
    return -1;
}

static bool is_in_the_clear(const char *key, char *error) {
    bool asked = false;
    BIO *file = key ? BIO_new_file(key, "r") : NULL;
    if (file)
        EVP_PKEY_free(PEM_read_bio_PrivateKey(file, NULL, note_question, &asked));
    BIO_free(file);
    ERR_clear_error();
    if (asked)
        snprintf(error, KH_ERROR_SIZE, "the key in %s is encrypted: take its passphrase off with `openssl pkey`", key);
    return !asked;
}

bool khi_take_files(kh_client *client, const kh_config *config, char *error) {
    return take_file(&client->ca, config->ca, "KEELHAUL_CACERT", error) &&
           take_file(&client->cert, config->cert, "KEELHAUL_CERT", error) &&
           take_file(&client->key, config->key, "KEELHAUL_KEY", error) &&
           is_in_the_clear(client->key ? client->key : client->cert, error);
}

static bool is_of_another_authority(CURL *transfer) {
    long verdict = X509_V_OK;
    curl_easy_getinfo(transfer, CURLINFO_SSL_VERIFYRESULT, &verdict);
    return verdict == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT || verdict == X509_V_ERR_CERT_SIGNATURE_FAILURE ||
           (verdict >= X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT && verdict <= X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE);
}

/* libcurl may keep a connection on which it could not send, and take an unread alert for a sign of life. */
static void show_that_it_is_dead(CURL *transfer) {
    char unread[256];
    curl_socket_t socket = CURL_SOCKET_BAD;
    curl_easy_getinfo(transfer, CURLINFO_ACTIVESOCKET, &socket);
    while (socket != CURL_SOCKET_BAD && recv(socket, unread, sizeof unread, MSG_DONTWAIT) > 0)
        continue;
}

enum failure khi_explain(struct call *call, CURLcode code) {
    struct attempt *attempt = &call->attempt;
    if (code == CURLE_ABORTED_BY_CALLBACK || !*attempt->trouble) {
        const char *words =
            code == CURLE_ABORTED_BY_CALLBACK ? "the connection closed without a reply" : curl_easy_strerror(code);
        snprintf(attempt->trouble, sizeof attempt->trouble, "%s", words);
    }
    if (code == CURLE_PEER_FAILED_VERIFICATION)
        return call->client->group && is_of_another_authority(attempt->transfer) ? OTHER_GROUP : CERTIFICATE;
    if (code == CURLE_SSL_CERTPROBLEM || code == CURLE_SSL_CACERT_BADFILE)
        return CERTIFICATE;
    /* In TLS 1.3 a replica's verdict comes after the client has sent, but it has read no request. */
    const char *alert = strstr(attempt->trouble, " alert ");
    if (alert && (strstr(alert, "certificate") || strstr(alert, "unknown ca"))) {
        char words[CURL_ERROR_SIZE];
        snprintf(words, sizeof words, "it refuses the client's certificate, and its log says why:%.100s", alert);
        memcpy(attempt->trouble, words, sizeof words);
        return CERTIFICATE;
    }
    if (alert && strstr(alert, "user cancel") && !attempt->sent) { /* TLS has no alert for a full server. */
        strcpy(attempt->trouble, "it is full of clients");
        return UNSENT;
    }
    if (code == CURLE_SEND_ERROR)
        show_that_it_is_dead(attempt->transfer);
    curl_off_t sent = attempt->length;
    curl_easy_getinfo(attempt->transfer, CURLINFO_SIZE_UPLOAD_T, &sent);
    return code == CURLE_SEND_ERROR && sent < attempt->length ? UNSENT : LOST;
}
