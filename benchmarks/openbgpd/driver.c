/* Times OpenBGPD's aspa_validation() on the table that TableExport writes to standard input. */
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "bgpd.h"
#include "rde.h"

enum { ITERATION_COUNT = 5, PASSES_PER_ITERATION = 5 };

/* Called by rde_aspa.c. */
void fatal(const char *message, ...) { errx(1, "%s", message); }
void fatalx(const char *message, ...) { errx(1, "%s", message); }
time_t getmonotime(void) { return 0; }

static uint32_t read_number(void) {
    uint32_t number;
    if (scanf("%u", &number) != 1) errx(1, "standard input ends before the table does");
    return number;
}

static double read_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static struct rde_aspa *read_records(void) {
    uint32_t network_count = read_number();
    uint32_t total_count = read_number();
    struct rde_aspa *records = aspa_table_prep(network_count, total_count * sizeof(uint32_t));
    uint32_t *providers = calloc(total_count, sizeof(uint32_t));
    while (network_count--) {
        uint32_t asn = read_number();
        uint32_t provider_count = read_number();
        for (uint32_t index = 0; index < provider_count; index++) providers[index] = read_number();
        aspa_add_set(records, asn, providers, provider_count);
    }
    free(providers);
    return records;
}

static struct aspath *read_path(void) {
    uint32_t length = read_number();
    struct aspath *path = calloc(1, sizeof(*path) + 2 + 4 * length);
    u_char *segment = aspath_dump(path);
    path->len = 2 + 4 * length;
    path->ascnt = length;
    segment[0] = AS_SEQUENCE;
    segment[1] = length;
    for (uint32_t index = 0; index < length; index++) {
        uint32_t asn = htonl(read_number());
        memcpy(segment + 2 + 4 * index, &asn, sizeof(asn));
    }
    return path;
}

int main(void) {
    struct rde_aspa *records = read_records();
    uint32_t path_count = read_number();
    struct aspath **paths = calloc(path_count, sizeof(*paths));
    for (uint32_t index = 0; index < path_count; index++) paths[index] = read_path();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        long valid_count = 0;
        double start_seconds = read_seconds();
        for (int pass = 0; pass < PASSES_PER_ITERATION; pass++) {
            for (uint32_t index = 0; index < path_count; index++) {
                struct rde_aspa_state state;
                aspa_validation(records, paths[index], &state);
                valid_count += state.downup == ASPA_VALID;
            }
        }
        double check_count = (double)PASSES_PER_ITERATION * path_count;
        printf("OpenBGPD: %.0f paths/s, %.2f%% valid downstream\n", check_count / (read_seconds() - start_seconds),
               100 * valid_count / check_count);
    }
    return 0;
}
