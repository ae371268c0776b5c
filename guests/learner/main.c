/* A recommender that is trained online, by matrix factorisation in fixed point.
 *
 * Every user and every item has a vector of weights, and a predicted score is the product of two
 * vectors. Each new rating takes a step of gradient descent, and so does each rating of a batch
 * drawn from the recent ones. A weight is only ever added to, and the run ends by exporting them
 * all, so no step is garbage: nearly half of all instructions leave a union that reaches an output.
 * Users and items pass their dependencies to each other, so the sets are also huge. */
#include <stdint.h>
#include <string.h>

#include "../common/serve.h"

enum {
    USER_COUNT = 196608,
    ITEM_COUNT = 65536,
    DIMENSIONS = 16,
    TITLE_LIMIT = 31,
    HISTORY_LENGTH = 1 << 16,
    BATCH_SIZE = 128,
    /* A score is in hundredths of a star. */
    LOWEST_SCORE = 100,
    MEAN_SCORE = 300,
    HIGHEST_SCORE = 500,
    /* A weight of 1 is 1 << FRACTION_BITS, and the learning rate is 1 / (1 << RATE_BITS). */
    FRACTION_BITS = 12,
    RATE_BITS = 6,
};

struct vector {
    int32_t weights[DIMENSIONS];
};

struct table {
    struct vector *vectors;
    unsigned capacity;
    unsigned count; /* The vectors from this one on have never been used. */
};

struct rating {
    struct vector *user, *item;
    int32_t stars; /* Above the mean, in fixed point. */
};

static struct vector user_vectors[USER_COUNT], item_vectors[ITEM_COUNT];
static struct table users = {user_vectors, USER_COUNT, 0}, items = {item_vectors, ITEM_COUNT, 0};
static char titles[ITEM_COUNT][TITLE_LIMIT + 1];
static struct rating history[HISTORY_LENGTH];
static unsigned ratings_seen;

static unsigned roll(void) {
    static unsigned dice;
    dice = dice * 1664525 + 1013904223;
    return dice >> 12;
}

/* A vector starts with small random weights. */
static struct vector *take_vector(struct slice *line, struct table *table) {
    unsigned number;
    if (!take_number(line, &number) || number >= table->capacity) return NULL;
    for (; table->count <= number; table->count++)
        for (unsigned i = 0; i < DIMENSIONS; i++)
            table->vectors[table->count].weights[i] = (int32_t)(roll() % 1024) - 512;
    return &table->vectors[number];
}

static inline int32_t predict(const struct vector *user, const struct vector *item) {
    int32_t sum = 0;
#pragma GCC unroll 16
    for (unsigned i = 0; i < DIMENSIONS; i++) sum += user->weights[i] * item->weights[i];
    return sum >> FRACTION_BITS;
}

static void descend(const struct rating *rating) {
    int32_t *restrict user = rating->user->weights, *restrict item = rating->item->weights;
    int32_t error = rating->stars - predict(rating->user, rating->item);
#pragma GCC unroll 16
    for (unsigned i = 0; i < DIMENSIONS; i++) {
        int32_t of_user = user[i], of_item = item[i];
        user[i] = of_user + (error * of_item >> (FRACTION_BITS + RATE_BITS));
        item[i] = of_item + (error * of_user >> (FRACTION_BITS + RATE_BITS));
    }
}

static bool rate(struct rating rating, struct slice arguments, struct text *reply) {
    unsigned score;
    if (!take_number(&arguments, &score) || score < LOWEST_SCORE || score > HIGHEST_SCORE)
        return false;
    rating.stars = ((int32_t)score - MEAN_SCORE) * (1 << FRACTION_BITS) / 100;
    history[ratings_seen++ % HISTORY_LENGTH] = rating;
    descend(&rating);
    unsigned remembered = ratings_seen < HISTORY_LENGTH ? ratings_seen : HISTORY_LENGTH;
    for (unsigned i = 0; i < BATCH_SIZE; i++) descend(&history[roll() % remembered]);
    text_print(reply, "RATED %s\n", titles[rating.item - item_vectors]);
    return true;
}

static bool name_item(struct slice arguments, struct text *reply) {
    unsigned item;
    struct slice title;
    if (!take_number(&arguments, &item) || !take_rest(&arguments, &title)) return false;
    if (item >= ITEM_COUNT || title.length > TITLE_LIMIT) return false;
    memcpy(titles[item], title.start, title.length);
    titles[item][title.length] = 0;
    text_print(reply, "OK\n");
    return true;
}

/* One output for each vector. */
static void export(const char *kind, const struct table *table, struct text *reply) {
    for (unsigned number = 0; number < table->count; number++) {
        text_print(reply, "%s %u", kind, number);
        for (unsigned i = 0; i < DIMENSIONS; i++)
            text_print(reply, " %04x", (uint16_t)table->vectors[number].weights[i]);
        text_print(reply, "\n");
        text_send(reply);
    }
}

static bool handle(struct slice command, struct slice arguments, struct text *reply) {
    if (slice_equals(command, "TITLE")) return name_item(arguments, reply);
    if (slice_equals(command, "EXPORT")) {
        export("USER", &users, reply);
        export("ITEM", &items, reply);
        text_print(reply, "END\n");
        return true;
    }
    struct vector *user = take_vector(&arguments, &users), *item = take_vector(&arguments, &items);
    if (!user || !item) return false;
    if (slice_equals(command, "RATE")) return rate((struct rating){user, item, 0}, arguments, reply);
    if (!slice_equals(command, "PREDICT")) return false;
    int32_t score = MEAN_SCORE + predict(user, item) * 100 / (1 << FRACTION_BITS);
    text_print(reply, "SCORE %u %s\n", score < 0 ? 0 : (unsigned)score, titles[item - item_vectors]);
    return true;
}

int main(void) {
    serve(handle);
}
