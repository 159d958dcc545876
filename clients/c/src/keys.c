#include <stdlib.h>
#include <string.h>

#include "internal.h"

enum { MAX_STEPS = 2000 }; /* of which half may be conditions */

static kh_status copy_entry(kh_client *client, const cJSON *fields, kh_entry *entry) {
    return khi_entry(fields, entry) ? KH_OK : khi_fail(&client->last, KH_UNAVAILABLE, "", "out of memory");
}

kh_status kh_get(kh_client *client, const char *key, kh_entry *entry) {
    cJSON *reply;
    kh_status status = khi_ask(client, "get", khi_with_text(cJSON_CreateObject(), "key", key), HARMLESS, &reply);
    *entry = (kh_entry){0};
    if (khi_flag(reply, "found"))
        status = copy_entry(client, reply, entry);
    cJSON_Delete(reply);
    return status;
}

kh_status kh_list(kh_client *client, const char *prefix, void (*visit)(void *, const kh_entry *), void *arg) {
    kh_stamp first = {0};
    for (cJSON *request = cJSON_CreateObject(), *reply;;) {
        kh_status status = khi_ask(client, "list", khi_with_text(request, "prefix", prefix), HARMLESS, &reply);
        if (first.epoch == 0)
            first = khi_stamp(reply);
        if (status == KH_OK && khi_stamp(reply).epoch != first.epoch)
            status = khi_fail(&client->last, KH_REFUSED, "compacted", "a new epoch opened during the list");
        const cJSON *entries = khi_field(reply, "entries"), *fields, *last = NULL;
        cJSON_ArrayForEach(fields, entries) {
            kh_entry entry;
            if (status != KH_OK || (status = copy_entry(client, fields, &entry)) != KH_OK)
                break;
            visit(arg, &entry);
            kh_entry_free(&entry);
            last = fields;
        }
        bool more = status == KH_OK && khi_flag(reply, "more");
        if (more)
            request = khi_with_key_of(khi_with_number(cJSON_CreateObject(), "at", first.index), "after_key", last);
        cJSON_Delete(reply);
        if (!more)
            return status;
    }
}

static kh_status refuse(kh_client *client, const char *refusal, const char *why) {
    return khi_fail(&client->last, KH_REFUSED, refusal, "%s: %s", refusal, why);
}

/* Returns NULL if it has failed. The name may be NULL, for the client's own. */
static struct producer *find_producer(kh_client *client, const char *name) {
    if (!(name = name ? name : client->producer) || !*name) {
        refuse(client, "invalid", "a sequence needs a producer");
        return NULL;
    }
    struct producer *one = client->producers;
    while (one && strcmp(one->name, name))
        one = one->next;
    if (!one && (one = calloc(1, sizeof *one + strlen(name) + 1))) {
        strcpy(one->name, name);
        one->next = client->producers;
        client->producers = one;
    }
    if (!one)
        khi_fail(&client->last, KH_UNAVAILABLE, "", "out of memory");
    return one;
}

kh_status kh_last_sequence(kh_client *client, uint64_t *sequence) {
    return kh_last_sequence_of(client, NULL, sequence);
}

kh_status kh_last_sequence_of(kh_client *client, const char *name, uint64_t *sequence) {
    struct producer *producer = find_producer(client, name);
    if (!producer)
        return client->last.status;
    cJSON *request = khi_with_text(cJSON_CreateObject(), "producer", producer->name), *reply;
    kh_status status = khi_ask(client, "producer/list", request, HARMLESS, &reply);
    *sequence = khi_number(cJSON_GetArrayItem(khi_field(reply, "producers"), 0), "sequence");
    if (status == KH_OK)
        producer->known = *sequence;
    if (status == KH_OK && *sequence > producer->written)
        producer->written = *sequence;
    cJSON_Delete(reply);
    return status;
}

/* A write has those of the last fields that are not NULL. */
struct write {
    const char *name, *key;
    const void *value;
    const size_t *size;
    const uint64_t *modified;
    const int64_t *delta;
    const kh_step *steps; /* in place of the key */
    size_t count;
};

static cJSON *with_steps(cJSON *request, const char *name, kh_action action, struct write write) {
    cJSON *list = cJSON_CreateArray();
    for (const kh_step *step = write.steps; list && step < write.steps + write.count; step++) {
        if (step->action != action)
            continue;
        cJSON *item = khi_with_text(cJSON_CreateObject(), "key", step->key);
        if (action == KH_PUT)
            item = khi_with_value(item, step->value, step->size);
        if (action == KH_IF_MODIFIED)
            item = khi_with_number(item, "modified", step->modified);
        if (!cJSON_AddItemToArray(list, item)) {
            cJSON_Delete(list);
            list = NULL;
        }
    }
    return khi_with(request, name, list);
}

static cJSON *keys_of(struct write write) {
    if (!write.steps)
        return khi_with_text(cJSON_CreateObject(), "key", write.key);
    cJSON *request = with_steps(cJSON_CreateObject(), "put", KH_PUT, write);
    return with_steps(with_steps(request, "delete", KH_DELETE, write), "if", KH_IF_MODIFIED, write);
}

/* Returns what can be seen to be wrong with the steps before they are sent, or KH_OK. */
static kh_status judge_steps(kh_client *client, struct write write) {
    if (write.count > MAX_STEPS)
        return refuse(client, "too_large", "there are over 1,000 keys");
    size_t room = MAX_VALUE;
    for (size_t i = 0; i < write.count; i++) {
        const kh_step *step = &write.steps[i];
        size_t size = step->action == KH_PUT ? step->size : 0;
        if ((unsigned)step->action > KH_IF_MODIFIED || !step->key || (size > 0 && !step->value))
            return refuse(client, "invalid", "a step lacks its action, its key or its value");
        if (size > room || strlen(step->key) > room - size)
            return refuse(client, "too_large", "the keys and values have over 2 MiB");
        room -= size + strlen(step->key);
    }
    return KH_OK;
}

static cJSON *request_of(const struct producer *producer, struct write write, const kh_options *options) {
    cJSON *request = keys_of(write);
    if (write.size)
        request = khi_with_value(request, write.value, *write.size);
    if (write.modified)
        request = khi_with_number(request, "modified", *write.modified);
    if (write.delta)
        request = khi_with_signed(request, "delta", *write.delta);
    if (producer) {
        request = khi_with_number(khi_with_text(request, "producer", producer->name), "sequence", options->sequence);
        uint64_t before = options->sequence - 1;
        uint64_t written = before < producer->written ? before : producer->written;
        uint64_t follows = written > producer->known ? written : producer->known;
        request = khi_with_number(request, "follows", follows);
    }
    if (options->lease)
        request = khi_with_lease(request, options->lease);
    return options->fence ? khi_with_fence(request, options->fence) : request;
}

static kh_status submit(kh_client *client, struct write write, const kh_options *options, kh_result *result) {
    static const kh_options none;
    options = options ? options : &none;
    if (result)
        *result = (kh_result){0};
    struct producer *producer = options->sequence ? find_producer(client, options->producer) : NULL;
    if (options->sequence && !producer)
        return client->last.status;
    if (options->producer && !options->sequence)
        return refuse(client, "invalid", "a write that names a producer needs a sequence");
    if (options->fence && kh_lock_token(options->fence) == 0)
        return refuse(client, "invalid", "the fence must be from kh_lock");
    if (write.size && *write.size > MAX_VALUE)
        return refuse(client, "too_large", "the value has over 2 MiB");
    if (judge_steps(client, write) != KH_OK)
        return KH_REFUSED;

    cJSON *request = request_of(producer, write, options), *reply;
    kh_status status = khi_ask(client, write.name, request, options->sequence ? NUMBERED_WRITE : PLAIN_WRITE, &reply);
    if (status == KH_OK && producer)
        producer->known = producer->written = options->sequence;
    if (status == KH_REFUSED && !strcmp(client->last.refusal, "sequence_lost") && producer && producer->written) {
        producer->known = producer->written;
        producer->written = 0;
    }
    if (status == KH_OK && result) {
        result->duplicate = khi_flag(reply, "duplicate");
        result->stamp = khi_stamp(result->duplicate ? khi_field(reply, "first") : reply);
        result->succeeded = !cJSON_IsFalse(khi_field(reply, "succeeded")) && !khi_is(reply, "deleted", "0");
        result->counter = strtoll(khi_text(reply, "value"), NULL, 10);
    }
    cJSON_Delete(reply);
    return status;
}

kh_status kh_put(kh_client *client, const char *key, const void *value, size_t size, const kh_options *options,
                 kh_result *result) {
    return submit(client, (struct write){"put", key, .value = value, .size = &size}, options, result);
}

kh_status kh_compare_and_set(kh_client *client, const char *key, uint64_t modified, const void *value, size_t size,
                             const kh_options *options, kh_result *result) {
    struct write write = {"compare-and-set", key, .value = value, .size = &size, .modified = &modified};
    return submit(client, write, options, result);
}

kh_status kh_put_many(kh_client *client, const kh_step *steps, size_t count, const kh_options *options,
                      kh_result *result) {
    static const kh_step none;
    return submit(client, (struct write){"put-many", .steps = steps ? steps : &none, .count = steps ? count : 0},
                  options, result);
}

kh_status kh_delete(kh_client *client, const char *key, const kh_options *options, kh_result *result) {
    return submit(client, (struct write){"delete", .key = key}, options, result);
}

kh_status kh_add(kh_client *client, const char *key, int64_t delta, const kh_options *options, kh_result *result) {
    return submit(client, (struct write){"add", key, .delta = &delta}, options, result);
}
