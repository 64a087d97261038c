/* A set of disks is a bit mask; disk A is bit 0. */
#define AB 3
#define ABC 7
#define ABD 11
#define ACD 13
#define BCD 14
#define BCE 22
#define ADE 25
#define CDE 28
#define MAXIMUM_DISK_COUNT 5
#define BIT(d) (1 << (d))
#define CONTAINS(set, d) (((set) & BIT(d)) != 0)
#define CONTAINS_ALL(set, subset) (((subset) & ~(set)) == 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define COUNT_DISKS(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define SELECT_DISKS(array, comparison) \
  ((array[0] comparison) | (array[1] comparison) << 1 | (array[2] comparison) << 2 | \
   (array[3] comparison) << 3 | (array[4] comparison) << 4)
#define FOR_EACH_DISK(action, argument) \
  action(argument, 0); action(argument, 1); action(argument, 2); action(argument, 3); \
  action(argument, 4)
