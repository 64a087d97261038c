/* The version floor and salvaged disks, for one block: a write of data and then a second write or a
 * trim, each of which can arrive at any later time; one read at a time; a move from ABC to BCD; and
 * a fault of disk B. An epoch reaches all disks at once, because protocol.pml covers lagging ones. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
/* The second write is a trim. */
#ifndef TRIM
#define TRIM 1
#endif
/* 0 lets other steps come between the tables and the copy of a verified member too. */
#ifndef REDUCE
#define REDUCE 1
#endif
/* The two writes come from different clients, and the first one continues during the second. */
#ifndef SHARED
#define SHARED 0
#endif
/* 0 makes an owner abandon a write that the fence refuses. */
#ifndef RETRIES
#define RETRIES 1
#endif
#ifndef FENCES
#define FENCES 1
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
/* Disk B loses its trim record and its floor, and keeps the highest data that it has stored. */
#ifndef SALVAGES
#define SALVAGES 0
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  floor_replaces_record, floor_equal_tables, floor_all_three, floor_fence_first,
  floor_refuses_write, floor_no_restart, floor_after_copy, floor_moves_with_extent,
  floor_shared_write_fails, salvage_needs_peer
};
mtype:property = { all_properties, no_stale_read, single_effect };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define BIT(d) (1 << (d))
#define CONTAINS(set, d) (((set) & BIT(d)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)

#define ABC 7
#define BCD 14
#define FAULTY_DISK 1
#define IS_MOVING (phase == 1)
#define CURRENT (phase < 2 -> ABC : BCD)
#define WRITE_SET (phase < 1 -> ABC : BCD)
#define MEMBERS (CURRENT | WRITE_SET)

/* A block is its version and its value, so that blocks compare by version. Value 0 is zeros. */
#define BLOCK(version, value) ((version) * 4 + (value))
#define VERSION(block) ((block) / 4)
#define VALUE(block) ((block) % 4)
#define REPORTED(d) (record[d] != 0 -> record[d] : BLOCK(version_floor[d], 0))
/* The nth message has version 2n + 2. The odd versions belong to other blocks of the extent. */
#define SENT(n) BLOCK(2 * (n) + 2, sent_values[n])
#define MAXIMUM_SENT 4
#define IS_REFUSED(d, block) \
  (VERSION(block) <= (HAS_RULE(floor_fence_first) -> fence : version_floor[d]))

byte phase, fence, fence_count;
byte record[4], version_floor[4];
byte verified = ABC, synchronized;

/* values[n] is the value after the nth write, and no read may return one before minimum_index. */
byte values[3], write_count, minimum_index;
byte sent_values[MAXIMUM_SENT], sent_count;
/* The block that each unfinished write is sending, or 0. */
byte pending[3];
bool was_first_read, was_first_repeated;

byte read_minimum, read_answers, read_block, read_holders;

/* The comparison of the tables, which disk A or B runs. */
byte compared, compared_block;
bool has_restart, has_restart_in_comparison;

/* The running synchronization: its disk plus 1, and what it has found. */
byte copy_disk, copy_block, copy_floor;

byte fault_step, image_record, image_floor;

inline store_if_newer(d, block) {
  WHEN(VERSION(block) > VERSION(REPORTED(d)),
       record[d] = (VALUE(block) == 0 && VERSION(block) <= version_floor[d] -> 0 : block);
       WHEN(SALVAGES && d == FAULTY_DISK && fault_step == 0 && VALUE(block) != 0,
            image_record = block))
}

inline install_floor(d, version) {
  WHEN(VALUE(record[d]) == 0 && VERSION(record[d]) <= version,
       REPORT_REACHED(record[d] != 0, reclaimed_record); record[d] = 0);
  WHEN(HAS_RULE(floor_replaces_record), version_floor[d] = MAX(version_floor[d], version))
}

inline end_read() { read_minimum = 0; read_answers = 0; read_block = 0; read_holders = 0 }
inline end_copy() { copy_disk = 0; copy_block = 0; copy_floor = 0 }
inline end_comparison() {
  compared = 0; compared_block = 0; has_restart_in_comparison = false
}
inline change_epoch() { end_read(); end_copy(); end_comparison(); synchronized = 0 }

inline send_write(n) {
  sent_values[sent_count] = values[n];
  pending[n] = SENT(sent_count);
  sent_count++
}

#define ACKNOWLEDGES(d, n) (!CONTAINS(WRITE_SET, d) || record[d] == pending[n] || \
                            (!HAS_RULE(floor_refuses_write) && IS_REFUSED(d, pending[n])))

/* Reduction: a write is acknowledged while the write set holds it, which is the earliest time. */
active [2] proctype complete_write() {
  byte n = _pid % 2 + 1;
end:
  do
  :: d_step {
       write_count == n - 1 && n <= WRITE_COUNT -> write_count++; values[n] = (TRIM && n == 2 -> 0 : n);
       WHEN(!SHARED, pending[n - 1] = 0); send_write(n)
     }
  :: d_step {
       pending[n] != 0 &&
       ACKNOWLEDGES(0, n) && ACKNOWLEDGES(1, n) && ACKNOWLEDGES(2, n) && ACKNOWLEDGES(3, n) ->
       pending[n] = 0; minimum_index = MAX(minimum_index, n)
     }
  :: d_step {
       pending[n] != 0 && VERSION(pending[n]) <= fence ->
       if
       :: !RETRIES || (SHARED && HAS_RULE(floor_shared_write_fails)) -> pending[n] = 0
       :: else ->
          was_first_repeated = was_first_repeated || n < write_count;
          send_write(n); REPORT_REACHED(true, new_version)
       fi
     }
  od
}

active [4 * MAXIMUM_SENT] proctype deliver_write() {
end:
  do
  :: d_step {
       _pid / 4 % MAXIMUM_SENT < sent_count && CONTAINS(MEMBERS, _pid % 4) &&
       !IS_REFUSED(_pid % 4, SENT(_pid / 4 % MAXIMUM_SENT)) ->
       store_if_newer(_pid % 4, SENT(_pid / 4 % MAXIMUM_SENT))
     }
  od
}

#define DISK (_pid % 4)
inline complete_copy() {
  WHEN(!HAS_RULE(floor_after_copy), install_floor(DISK, copy_floor));
  /* The floor takes the place of a trim record, unless that has to replace data. */
  WHEN(VALUE(copy_block) != 0 || VERSION(copy_block) > copy_floor || VALUE(record[DISK]) != 0,
       store_if_newer(DISK, copy_block));
  WHEN(HAS_RULE(floor_moves_with_extent), install_floor(DISK, copy_floor));
  REPORT_REACHED(!CONTAINS(verified, DISK) && copy_floor != 0, copied_floor);
  verified = verified | BIT(DISK);
  WHEN(IS_MOVING, synchronized = synchronized | BIT(DISK));
  end_copy()
}

/* Reduction: the verified members of a move synchronize in descending order. */
#define CAN_SYNCHRONIZE(first, second) \
  (copy_disk == 0 && CONTAINS(WRITE_SET, DISK) && \
   (!IS_MOVING || !CONTAINS(verified, DISK) || (BCD & ~synchronized) >> DISK == 1) && \
   CONTAINS(CURRENT & verified, first) && CONTAINS(CURRENT & verified, second))
#define COLLECT_TABLES(first, second) d_step { \
  CAN_SYNCHRONIZE(first, second) -> copy_disk = DISK + 1; \
  copy_block = MAX(REPORTED(first), REPORTED(second)); \
  copy_floor = MAX(version_floor[first], version_floor[second]); \
  WHEN(REDUCE && CONTAINS(verified, DISK), complete_copy()) }
/* All versions above the fence count as equal. */
#define COMPARED(d) (VERSION(REPORTED(d)) > fence -> 255 : REPORTED(d))
#define HAS_AGREEMENT (compared == CURRENT || (!HAS_RULE(floor_all_three) && HAS_TWO(compared)))

active [4] proctype serve_disk() {
end:
  do
  :: d_step {
       !HAS_TWO(read_answers) && CONTAINS(CURRENT & verified & ~read_answers, DISK) ->
       WHEN(read_answers == 0, read_minimum = minimum_index);
       WHEN(REPORTED(DISK) > read_block, read_block = REPORTED(DISK); read_holders = 0);
       WHEN(REPORTED(DISK) == read_block, read_holders = read_holders | BIT(DISK));
       read_answers = (read_answers == 0 -> BIT(DISK) : ABC)
     }
  :: d_step {
       HAS_TWO(read_answers) && CONTAINS(MEMBERS & ~read_holders, DISK) ->
       store_if_newer(DISK, read_block); read_holders = read_holders | BIT(DISK)
     }
  :: d_step {
       fence != 0 && !IS_MOVING && CONTAINS(CURRENT & verified & ~compared, DISK) &&
       version_floor[DISK] < fence &&
       (compared == 0 || COMPARED(DISK) == compared_block || !HAS_RULE(floor_equal_tables)) &&
       !(DISK == FAULTY_DISK && has_restart && HAS_RULE(floor_no_restart)) ->
       compared_block = COMPARED(DISK);
       compared = compared | BIT(DISK)
     }
  :: d_step {
       DISK <= FAULTY_DISK && CONTAINS(compared, DISK) && HAS_AGREEMENT &&
       !(DISK == FAULTY_DISK && has_restart_in_comparison) ->
       install_floor(DISK, fence); end_comparison()
     }
  :: COLLECT_TABLES(0, 1) :: COLLECT_TABLES(0, 2) :: COLLECT_TABLES(1, 2)
  :: COLLECT_TABLES(1, 3) :: COLLECT_TABLES(2, 3)
  :: d_step {
       copy_disk == DISK + 1 ->
       WHEN(!HAS_RULE(floor_after_copy), install_floor(DISK, copy_floor));
       /* The floor takes the place of a trim record, unless that has to replace data. */
       WHEN(VALUE(copy_block) != 0 || VERSION(copy_block) > copy_floor || VALUE(record[DISK]) != 0,
            store_if_newer(DISK, copy_block));
       WHEN(HAS_RULE(floor_moves_with_extent), install_floor(DISK, copy_floor));
       REPORT_REACHED(!CONTAINS(verified, DISK) && copy_floor != 0, copied_floor);
       verified = verified | BIT(DISK);
       WHEN(IS_MOVING, synchronized = synchronized | BIT(DISK));
       end_copy()
     }
  od
}

#define MAY_RETURN(n) (n >= read_minimum && n <= write_count && values[n] == VALUE(read_block))

inline commit_fence(version) {
  fence = MAX(fence, version); fence_count++; has_restart = false; change_epoch()
}

/* The peer start revision discounts the answers that the disk gave to a read before. */
inline restart_with_image() {
  record[FAULTY_DISK] = image_record; version_floor[FAULTY_DISK] = image_floor;
  image_record = 0; image_floor = 0; fault_step = 2;
  verified = verified & ~BIT(FAULTY_DISK);
  read_holders = read_holders & ~BIT(FAULTY_DISK);
  WHEN(copy_disk == FAULTY_DISK + 1, end_copy());
  has_restart = fence != 0; has_restart_in_comparison = CONTAINS(compared, FAULTY_DISK)
}

active proctype run_other_steps() {
end:
  do
  :: d_step {
       HAS_TWO(read_holders & CURRENT) && HAS_TWO(read_holders & WRITE_SET) ->
       if
       :: MAY_RETURN(0)
       :: MAY_RETURN(1) -> minimum_index = MAX(minimum_index, 1); was_first_read = SHARED
       :: MAY_RETURN(2) -> minimum_index = 2
       :: else ->
          CHECK(no_stale_read, was_first_repeated && VALUE(read_block) == 1);
          CHECK(single_effect, !(was_first_repeated && was_first_read))
       fi;
       end_read()
     }
  :: d_step { read_answers != 0 -> end_read() }
  :: d_step { compared != 0 -> end_comparison() }
  :: d_step { fence_count < FENCES && sent_count > 0 -> commit_fence(3) }
  :: d_step { fence_count < FENCES && sent_count > 1 -> commit_fence(2 * sent_count + 1) }
  :: d_step { fence_count < FENCES && sent_count > 1 && sent_values[1] == 0 -> commit_fence(4) }
  :: d_step { MOVES && phase == 0 -> phase = 1; change_epoch() }
  :: d_step {
       IS_MOVING && synchronized == BCD ->
       phase = 2; record[0] = 0; version_floor[0] = 0; change_epoch()
     }
  :: d_step {
       ROLLBACKS && fault_step == 0 ->
       fault_step = 1; image_record = record[FAULTY_DISK]; image_floor = version_floor[FAULTY_DISK]
     }
  :: d_step { fault_step == 1 || (SALVAGES && fault_step == 0) -> restart_with_image() }
  /* If the other members failed now, a synchronization would make this block the only one. */
  :: d_step {
       SALVAGES && !CONTAINS(verified, FAULTY_DISK) && !HAS_RULE(salvage_needs_peer) ->
       verified = ABC; change_epoch();
       record[0] = record[FAULTY_DISK]; record[2] = record[FAULTY_DISK];
       version_floor[0] = 0; version_floor[2] = 0
     }
  od
}
