/* Shared by the models. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define WHEN(condition, statements) if :: (condition) -> statements :: else fi
#define CHECK(property, condition) \
  assert((PROPERTY != all_properties && PROPERTY != property) || (condition))
#define REPORT_REACHED(condition, name) \
  WHEN(condition, c_code { static int is_reported; if (!is_reported) puts("reached " #name); \
                           is_reported = 1; })
