/* The API's numbers are decimal strings. Its bytes are text under NAME, or else are under NAME_base64. */
#include <inttypes.h>
#include <openssl/evp.h>
#include <stdlib.h>
#include <string.h>

#include "internal.h"

cJSON *khi_with(cJSON *object, const char *name, cJSON *item) {
    cJSON_DeleteItemFromObjectCaseSensitive(object, name);
    if (cJSON_AddItemToObject(object, name, item))
        return object;
    cJSON_Delete(object);
    cJSON_Delete(item);
    return NULL;
}

cJSON *khi_with_text(cJSON *object, const char *name, const char *text) {
    return khi_with(object, name, cJSON_CreateString(text ? text : ""));
}

cJSON *khi_with_number(cJSON *object, const char *name, uint64_t number) {
    char text[24];
    snprintf(text, sizeof text, "%" PRIu64, number);
    return khi_with_text(object, name, text);
}

cJSON *khi_with_signed(cJSON *object, const char *name, int64_t number) {
    char text[24];
    snprintf(text, sizeof text, "%" PRId64, number);
    return khi_with_text(object, name, text);
}

cJSON *khi_with_stamp(cJSON *object, const char *name, kh_stamp stamp) {
    if (stamp.epoch == 0) {
        cJSON_DeleteItemFromObjectCaseSensitive(object, name);
        return object;
    }
    cJSON *fields = khi_with_number(cJSON_CreateObject(), "epoch", stamp.epoch);
    return khi_with(object, name, khi_with_number(fields, "index", stamp.index));
}

cJSON *khi_with_value(cJSON *object, const void *value, size_t size) {
    char *text = malloc(size / 3 * 4 + 5);
    if (text)
        EVP_EncodeBlock((unsigned char *)text, value, (int)size);
    object = khi_with(object, "value_base64", text ? cJSON_CreateString(text) : NULL);
    free(text);
    return object;
}

cJSON *khi_with_key_of(cJSON *object, const char *name, const cJSON *entry) {
    if (khi_field(entry, "key"))
        return khi_with_text(object, name, khi_text(entry, "key"));
    char twin[32];
    snprintf(twin, sizeof twin, "%s_base64", name);
    return khi_with_text(object, twin, khi_text(entry, "key_base64"));
}

const char *khi_text(const cJSON *object, const char *name) {
    const char *text = cJSON_GetStringValue(khi_field(object, name));
    return text ? text : "";
}

bool khi_is(const cJSON *object, const char *name, const char *text) { return !strcmp(khi_text(object, name), text); }

bool khi_flag(const cJSON *object, const char *name) { return cJSON_IsTrue(khi_field(object, name)); }

uint64_t khi_number(const cJSON *object, const char *name) { return strtoull(khi_text(object, name), NULL, 10); }

kh_stamp khi_stamp(const cJSON *object) { return (kh_stamp){khi_number(object, "epoch"), khi_number(object, "index")}; }

char *khi_bytes(const cJSON *object, const char *name, size_t *size) {
    char twin[32];
    snprintf(twin, sizeof twin, "%s_base64", name);
    const char *text = khi_text(object, twin);
    if (!*text) {
        *size = strlen(khi_text(object, name));
        return strdup(khi_text(object, name));
    }
    size_t length = strlen(text);
    char *bytes = malloc(length + 1);
    if (!bytes || EVP_DecodeBlock((unsigned char *)bytes, (const unsigned char *)text, (int)length) < 0) {
        free(bytes);
        return NULL;
    }
    *size = strcspn(text, "=") * 3 / 4;
    bytes[*size] = '\0';
    return bytes;
}

bool khi_entry(const cJSON *object, kh_entry *entry) {
    bool deleted = khi_is(object, "type", "delete");
    *entry = (kh_entry){.modified = khi_number(object, "modified")};
    entry->key = khi_bytes(object, "key", &entry->key_size);
    if (!deleted)
        entry->value = khi_bytes(object, "value", &entry->size);
    if (entry->key && (deleted || entry->value))
        return true;
    kh_entry_free(entry);
    return false;
}

void kh_entry_free(kh_entry *entry) {
    free(entry->key);
    free(entry->value);
    *entry = (kh_entry){0};
}
