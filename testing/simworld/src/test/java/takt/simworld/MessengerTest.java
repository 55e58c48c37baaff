package takt.simworld;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.Network;

class MessengerTest {
  @Message(tag = 9001)
  record Question(String text, ByteBuf bytes) {}

  @Message(tag = 9002)
  record Answer(String text) {}

  /**
   * Drops what is sent to no node, as the real network does. The simulator takes that for a bug.
   */
  private record Forgiving(Network network) implements Network {
    @Override
    public String address() {
      return network.address();
    }

    @Override
    public void listen(Receiver receiver) {
      network.listen(receiver);
    }

    @Override
    public void connect(String address) {
      network.connect(address);
    }

    @Override
    public void send(String address, ByteBuf message) {
      if (NODES.contains(address)) {
        network.send(address, message);
      } else {
        message.release();
      }
    }
  }

  private static final List<String> NODES = List.of("a", "b", "c");

  private final Simulation sim = new Simulation(1);
  private final List<SimProcess> worlds =
      NODES.stream().map(name -> sim.addMachine(name).start()).toList();
  private final List<Messenger> posts =
      worlds.stream()
          .map(
              world ->
                  new Messenger(world.loop(), new Forgiving(world.network()), world.allocator()))
          .toList();
  private final Messenger a = posts.get(0);
  private final Messenger b = posts.get(1);
  private final List<String> heard = new ArrayList<>();

  @AfterEach
  void nothingLeaks() {
    sim.runFor(100);
    for (SimProcess world : worlds) {
      world.allocator().requireAllReleased(world.machine().address());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 100_000})
  void anAnswerGoesBackTheWayThatTheQuestionCame(int sizeBytes) {
    sim.network().cut(worlds.get(0).machine(), worlds.get(1).machine());
    byte[] content = new byte[sizeBytes];
    sim.newRandom().nextBytes(content);
    b.on(
        Question.class,
        (from, question) -> {
          assertThat(ByteBufUtil.getBytes(question.bytes())).isEqualTo(content);
          b.send(from, new Answer(question.text() + " from " + from.address()));
        });
    a.on(Answer.class, (from, answer) -> heard.add(answer.text() + " via " + from.via()));
    ByteBuf bytes = worlds.get(0).allocator().buffer().writeBytes(content);
    a.send(new Route("b", "c"), new Question("hello", bytes));
    bytes.release();
    sim.runFor(100);
    assertThat(heard).containsExactly("hello from a via c");
  }

  @Test
  void aMessageToItselfComesLaterAndSkipsTheNetwork() {
    a.on(Answer.class, (from, answer) -> heard.add(from.address()));
    a.send("a", new Answer(""));
    assertThat(heard).isEmpty();
    sim.runFor(1);
    assertThat(heard).containsExactly("a");
    assertThat(a.sent() + a.received()).isZero();
  }

  @Test
  void aTypeHasOneHandler() {
    a.on(Answer.class, (from, answer) -> {});
    assertThatThrownBy(() -> a.on(Answer.class, (from, answer) -> {}))
        .hasMessageContaining("two handlers");
  }

  @Test
  void mangledAndUnknownMessagesAreDroppedAndTheNodeCarriesOn() {
    List<byte[]> samples = new ArrayList<>();
    sim.network().tap((from, to, message) -> samples.add(message));
    b.on(Answer.class, (from, answer) -> heard.add(answer.text()));
    a.send("b", new Answer("direct"));
    a.send(new Route("b", "c"), new Answer("passed on"));
    sim.runFor(100);
    assertThat(samples).hasSize(3);
    RandomGenerator random = sim.newRandom();
    for (int i = 0; i < 3000; i++) {
      byte[] sample = samples.get(i % 3);
      byte[] bytes = Arrays.copyOf(sample, sample.length - random.nextInt(3) * random.nextInt(5));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      worlds.get(0).network().send("b", worlds.get(0).allocator().buffer().writeBytes(bytes));
    }
    sim.runFor(1000);
    a.send("b", new Answer("still here"));
    sim.runFor(100);
    assertThat(heard).startsWith("direct", "passed on").endsWith("still here");
  }
}
