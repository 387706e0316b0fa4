/** An issue tracker, with one object and one SQL database for each project. */
package io.tenure.tracker;
