package shop

@JvmRecord data class Job(val id: String, val size: Int = 7)
