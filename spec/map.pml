/* The map, with every former entry, because clients and shards can lag by any number of epochs. */

#if TARGET_3
#define EPOCH_COUNT 7
#elif TARGET_2
#define EPOCH_COUNT 5
#elif TARGET_1
#define EPOCH_COUNT 3
#else
#define EPOCH_COUNT 1
#endif

typedef Entry {
  byte current = ABC;
  byte next;            /* 0 outside a transition */
  byte retained[2];
  byte generation       /* of the volume record when this entry was committed */
};

Entry entry[EPOCH_COUNT];
byte map_epoch;
byte map_generation;    /* 0 for the first writer, 1 once the second has attached */
byte failed_disks;
byte offline_disks;     /* these still answer */
byte synchronized_disks;  /* the members of `next` that reported completion to a controller */

#define IS_MOVING(E) (entry[E].next != 0)
#define WRITE_SET(E) (IS_MOVING(E) -> entry[E].next : entry[E].current)
#define ACTIVE_MEMBERS(E) (entry[E].current | entry[E].next)
#define MEMBERS(E) (ACTIVE_MEMBERS(E) | entry[E].retained[0] | entry[E].retained[1])
