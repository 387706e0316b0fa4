package shop

import io.tenure.api.*
import java.time.Instant
import kotlin.time.Duration.Companion.seconds

@JvmInline value class Sku(val code: String) { init { if (code.isEmpty()) throw Rejected("no code") } }
@JvmInline value class Cents(val amount: Long)

data class Task(
    val title: String,
    val isUrgent: Boolean,
    val owner: String?,
    val note: String? = null,
    val priority: Int = 3,
    val tags: List<String> = emptyList(),
)
data class EarlierTask(val title: String, val isUrgent: Boolean)
data class TaskWithoutNote(val title: String, val isUrgent: Boolean, val priority: Int, val tags: List<String>)
data class TaskThatNeedsMore(val title: String, val isUrgent: Boolean, val project: String)

data class Defaults(val size: Int = 1, val byName: Map<String, Int> = emptyMap(), val names: Set<String> = emptySet())
data class Line(val sku: Sku, val price: Cents = Cents(5), val old: Cents?, val others: List<Sku>, val count: UInt,
                val lead: kotlin.time.Duration = 90.seconds, val spare: Sku? = null)
data class Names(val xPos: Int, val URL: String, var isOpen: Boolean?, var isShut: Boolean, val island: String, internal val secret: Int) {
    val twice get() = xPos * 2
    val isFar get() = xPos > 9
}
data class Square(val side: Int) { val area by lazy { side * side } }
data class Id(val value: String)
data class Box<T>(val content: T)
data class Secondary(val x: Int, val y: Int) { constructor(both: Int) : this(both, both) }
data class Overloaded @JvmOverloads constructor(val x: Int, val y: Int = 2) { var visits = 0 }
enum class Colour { RED, GREEN }
data class Collections(
    val built: List<Int>,
    val map: Map<Colour, Set<Int>>,
    val colours: List<Colour>,
    val ints: List<Int>,
    val queue: ArrayDeque<Long>,
    val pair: Pair<String, Instant>,
    val triple: Triple<Int, Int, Box<Id>>,
)

sealed interface Door {
    object Locked : Door
    data object Open : Door
    data class Ajar(val degrees: Int) : Door
}
sealed class Status(val label: String) {
    object Idle : Status("idle")
    data class Busy(val jobs: Int) : Status("busy")
}
data class House(val doors: List<Door>, val statuses: List<Status>)

fun samples(): List<Any> = listOf(
    Task("water", true, null), Task("feed", false, "ann", "soon", 1, listOf("a")), Defaults(), Defaults(0),
    Line(Sku("a"), Cents(7), Cents(1), listOf(Sku("b")), 4u), Names(1, "u", true, true, "i", 2), Square(3), Id("x"),
    Bill(listOf(Card("1"), Iban("1"), Later(5.seconds), Cash(null)), listOf(Card("2")), Card("3")),
    Secondary(1, 2), Overloaded(1, 5), Meter(4000000000u, 90.seconds, -1), Keyed(Key(1)),
    Collections(
        buildList { add(1) }, buildMap { put(Colour.RED, buildSet { add(2) }) }, Colour.entries, intArrayOf(1).asList(),
        ArrayDeque(listOf(1L, 2L)), "a" to Instant.EPOCH, Triple(1, 2, Box(Id("y")))),
    House(listOf(Door.Locked, Door.Open, Door.Ajar(5)), listOf(Status.Idle, Status.Busy(1))), Door.Locked, Status.Idle,
)

@JvmInline value class Serial(val number: UInt)
@JvmInline value class Timeout(val length: kotlin.time.Duration)
data class Device(val serial: Serial, val timeout: Timeout, val parts: List<Serial>)

data class Basket(val owner: String) { val items by lazy { mutableListOf<Id>() } }
data class Ticket(val owner: String) { val code by lazy { java.util.UUID.randomUUID() } }
class Diary(val lines: MutableList<String>) {
    init { lines.add("opened") }
    val title by lazy { "diary" }
}
class Safe {
    private var pin: Int by kotlin.properties.Delegates.notNull()
    fun lock() = apply { pin = 7 }
}

data class Meter(private val count: UInt, private val period: kotlin.time.Duration, private val offset: Int)
@JvmInline value class Wrapper<T>(val content: T)
@JvmInline value class Key<T>(val number: Long)
data class Unboxed(val id: Wrapper<Long>)
data class Hidden(private val id: Wrapper<Long>)
data class Boxed(val ids: List<Wrapper<Long>>)
data class Keyed(val key: Key<Task>)
data class Stock(val counts: Map<String, Int>)
data class History(val lines: List<Int>, val newestFirst: List<Int>)
class Samples(val array: IntArray, val list: List<Int>)

fun unboxed() = Unboxed(Wrapper(1))
fun hidden() = Hidden(Wrapper(1))
fun boxed() = Boxed(listOf(Wrapper(1)))
fun stock() = Stock(mapOf("tea" to 1).withDefault { 0 })
fun mutableStock() = Stock(mutableMapOf("tea" to 1).withDefault { 0 })
fun linkedHistory() = mutableListOf(1, 2).let { History(it, it.asReversed()) }
fun separateHistory() = History(mutableListOf(1, 2), mutableListOf(1, 2).asReversed())
fun linkedSamples() = intArrayOf(1).let { Samples(it, it.asList()) }
fun emptyBasket() = Basket("ann").apply { items.clear() }
fun fullBasket() = Basket("ann").apply { items.add(Id("tea")) }
fun ticket() = Ticket("ann").apply { code.toString() }
fun diary() = Diary(mutableListOf()).apply { title.uppercase() }
fun safe() = Safe().lock()

data class Bare(val id: String)

data class EarlierPlot(val id: String, val width: Int, val height: Int)
data class Strip(val id: String, val width: Int)
class Plot(val id: String, w: Int = 1, h: Int = 1) { val width = w; val height = h; val area = w * h }
class OptionalPlot(val id: String = "", w: Int = 1, h: Int = 1) { val width = w; val height = h; val area = width * height }
class PromotedPlot(val id: String, val width: Int, val area: Int = 3) { val height = area / width }
class DrawnPlot(val width: Int, val height: Int) { val id = java.util.UUID.randomUUID().toString(); val area = "/plots/$id" }
data class TrimmedPlot(val id: String, val width: Int, val area: Int = 12) { val height = area / width }
class AreaPlot(val id: String, val width: Int, val height: Int, val area: Int = width * height)
class DeclaredPlot(val id: String, val width: Int, @WhenAbsent("12") val area: Int = 3) { var height = area / width }
class BeanPlot(var id: String = "") { var width = 0; var height = 0; var area = 12 }
data class Lease(val id: String, @WhenAbsent("'PT1M'") val term: kotlin.time.Duration, @WhenAbsent("'x'") val sku: Sku,
                 @WhenAbsent("null") val spare: Sku?, @WhenAbsent("4000000000") val count: UInt)
data class PlainPlot(val id: String, val width: Int, val height: Int, val area: Int)
data class PassedPlot(val id: String, val width: Int, val height: Int, val area: Int) { constructor(id: String, width: Int, height: Int) : this(id, width, height, 12) }

data class InMillis(val wait: Long)
data class InDuration(val wait: kotlin.time.Duration)
data class Unsigned(val wait: ULong)
open class Timed(val wait: kotlin.time.Duration)
class TimedChild(wait: kotlin.time.Duration) : Timed(wait)
class Renaming(@get:JvmName("getWait") val wait: kotlin.time.Duration)

class Priced(cents: Int = 3) { val price by lazy { cents * 2 } }
fun dear() = Priced(500)

sealed interface Payment
@JvmInline value class Card(val number: String) : Payment
@JvmInline value class Iban(val number: String) : Payment
@JvmInline value class Later(val delay: kotlin.time.Duration) : Payment
@JvmInline value class Cash(val till: String?) : Payment
data class Bill(val payments: List<Payment>, val cards: List<Card>, val card: Card)

interface Noting<T> { fun note(on: T, text: String? = "none"): String? }
abstract class Counting : DurableObject() { abstract fun count(from: Long, step: Int = 2): Long }
class Ledger : Counting(), Noting<Long> {
    override fun note(on: Long, text: String?) = text
    override fun count(from: Long, step: Int) = from + step
    @JvmName("pause") fun pause() = 5.seconds
}

class Shop : DurableObject() {
    private val tasks = map("tasks", Task::class.java)
    private val door: Cell<Door> = cell("door", object : TypeOf<Door>() {}, Door.Locked)
    private val square = cell("square", Square(4))

    fun save(task: Task): Task {
        tasks.put(task.title, task)
        return tasks.get(task.title)
    }
    fun greet(name: String?, times: Int = 2, text: String = "hi $name") = text.repeat(times)
    fun turn(to: Door): Boolean {
        door.set(to)
        return door.get() === Door.Locked
    }
    fun order(line: Line) = line
    fun pass(task: Task) {
        `object`(Shop::class.java, "other").send(Shop::save, task)
        `object`(Shop::class.java, "other").send(Shop::greet, null, 1, "hi")
        `object`(Shop::class.java, "other").send(Shop::refuse, 2)
        listOf("third").forEach { `object`(Shop::class.java, it).send(Shop::save, task) }
    }
    fun area() = square.get().area
    fun refuse(code: Int = 1) { throw Rejected("no $code") }

    companion object { const val LIMIT = 3 }
}

object Score { var points = 0 }
object Gauge { @Transient var reads = 0 }
fun score() = Score
fun gauge() = Gauge

data class Sheet(val rows: Map<String, List<Int>>, val notes: List<String?>, val any: List<*>)
class Tagger : DurableObject() { fun tag(tags: Set<String>, more: Array<String?>) = tags.size + more.size }

class LazyPlot(val id: String = "", w: Int = 1) { val width = w; val area by lazy { w * w } }

class Rate private constructor(val points: Int) { companion object { val STANDARD = Rate(300); fun of(points: Int) = Rate(points) } }
class LaterRate private constructor(val points: Int) { companion object { val STANDARD = LaterRate(700); fun of(points: Int) = LaterRate(points) } }
class FixedRate private constructor(val points: Int, val step: Int = 1) { companion object { val STANDARD = FixedRate(700) } }
class MadeRate private constructor(val points: Int = 1) { companion object { val STANDARD = MadeRate(700); val maker = object : Runnable { override fun run() { MadeRate() } } } }
fun standardRate() = Rate.STANDARD

class Lesson(val id: String) { @get:JvmName("getLength") val span get() = 4.seconds; @JvmName("getPause") fun rest() = 5.seconds }
