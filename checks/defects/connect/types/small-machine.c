// Preloaded, it makes the machine's memory seem to be MACHINE_MIB.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

long sysconf(int name) {
  long (*real)(int) = dlsym(RTLD_NEXT, "sysconf");
  const char *mib = getenv("MACHINE_MIB");
  return name == _SC_PHYS_PAGES && mib ? (atol(mib) << 20) / real(_SC_PAGESIZE) : real(name);
}
