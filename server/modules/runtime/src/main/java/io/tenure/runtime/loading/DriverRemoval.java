package io.tenure.runtime.loading;

import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;

/**
 * Deregisters the JDBC drivers of its own class loader. {@link DriverManager} shows a driver only
 * to code that can load the driver's class, so a copy of this class is defined beside the user's.
 */
public final class DriverRemoval implements Runnable {
  @Override
  public void run() {
    // Listing another loader's driver initialises our class of that name, which then registers.
    for (int pass = 0; pass < 2; pass++) {
      for (Driver driver : Collections.list(DriverManager.getDrivers())) {
        try {
          if (getClass().getClassLoader().equals(driver.getClass().getClassLoader())) {
            DriverManager.deregisterDriver(driver);
          }
        } catch (SQLException e) {
          throw new IllegalStateException(e);
        }
      }
    }
  }
}
